# One dying destination after another keeps a group split

**Open. Found by** `bench/faults`, in 72244 of f16facc3 and 326334 of d55baae7.

**How it shows.** Each destination of a split group's last member dies at its switchover. The promise excuses the time for which a node is down, but not
the copy that it wasted, so the split passes `max_split_s`.

**Why it has no fix.** The group is whole only once some member has been copied whole to a host that then runs it. A copy dies with its host, and nothing
tells beforehand which host will. So a fault at the end of each copy, in either direction, wastes a copy's time for a moment's outage, and enough of them pass any limit.
Copying to two hosts at once would only double the faults needed, and a hypervisor makes one migration at a time. Turning back [was tried](untraced-seeds.md#not-mended).

**Test.** `StagedGroupsTest.itIsWholeInTimeThoughOneDestinationAfterAnotherDies` is expected to fail.
