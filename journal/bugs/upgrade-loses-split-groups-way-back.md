# An upgrade took away a split group's way back

Found by a model-run test of upgrades. A group that 2427b3e had split stalled after the upgrade, and could not turn
back. The rack that it had left was called safe.

**Cause.** Format 1 did not record the host that a member had left, and only that host is kept and open for it.

**Fix.** Before the first entry of format 3, `Upgrade` gives each member that crossed during the split its own host,
unless the log has announced that rack as safe. A snapshot says whether this has been done, so it agrees with a replay.

**Test.** `EntriesTest.aGroupThatFormat1SplitGetsItsWayBack`.
`ReplayTest.aSnapshotOfAnEarlierReleaseGoesOnAsItsLogDoes`.

**Cost.** A field in the snapshot. 2427b3e kept no rack for a way back, so its verdicts on racks must be read again
after the upgrade.
