# Files could take away the store that a crossing group was bound for

**Found by** a model-run reading of the ledger, and shown in its tests but not on real processes. With one member across, files that dropped or changed the `moves_to` of another's store were accepted. That blocks the member, or begins its disks again.

**Cause.** `SplitCheck.ofFiles` looked at no store.

**Fix.** Until `max_split_s` has passed, it refuses files that move, slow or redirect a store which a member's disks are leaving or bound for. They are taken if that member is blocked by its disks, since they may be the remedy.

**Test.** `DrainReachTest.norDoFilesTakeItAway`.

**Cost.** Such files wait until the group is whole.
