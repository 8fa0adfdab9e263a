# A group stayed in a hall that had no space for its disks

**Found by** a model-run reading of the ledger, and shown in its tests but not on real processes. With `drain --to` its own hall and another, the group's goal stayed its own hall, though no host there had space for a member's local disk.

**Cause.** `FullHalls` judged memory, cores and placement rules, but not disk space.

**Fix.** It asks `SeedRoom` too, as admission does.

**Test.** `FullHallsTest.aHallWithNoSpaceForAMembersDisksIsFull`.

**Cost.** When room comes free at home, a group that has only seeds in the other hall still turns home and drops them. That costs time, and is what the manual says. To tie it to its seeds would stall it whenever the other hall lacks room for the rest.
