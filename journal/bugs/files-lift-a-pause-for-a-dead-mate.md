# Files lifted a pause for the sake of a dead mate

**Found by** `bench/faults 362365` at 4e95343a.

**How it showed.** Files put a VM in a group whose other member had died on a silent host in the other hall. The VM began to copy in a pause.

**Cause.** A pause does not hold a group that was seen in both halls, however long ago that was. This was at first taken for a gap in the audit.

**Fix.** For a split that no move made, the leader counts a member only if its host answers, and has listed its guests since the files changed. The audit is as it was.

**Test.** `HeldMovesTest.aPauseHoldsAVmThatFilesGroupWithAGuestOfASilentHost`.

**Cost.** An `evacuate` with files has the hosts of split groups list their guests again. A pause also holds a group that really is split, if no move split it and the other part's host is silent.
