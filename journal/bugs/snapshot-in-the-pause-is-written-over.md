# A snapshot in a bare QEMU's pause is not noticed

**Found by** the work on `snapshot-in-copy-loses-writes`. QEMU accepts `blockdev-snapshot-sync` on a guest that is
stopped for its switchover. The destination has the old image open, so the guest writes to what the operator takes for a
snapshot.

**Cause.** The disks are last compared before the stop. QEMU has no lock or event for such a change.

**Fix.** **Open.** None was built. A further comparison before `READY` would narrow the gap at a cost to the pause, and
leave the commit uncovered.

**Test.** `QemuHazardsIT.aSnapshotIsKeptOutOfThePause`, expected to fail.

**Cost.** None.
