# A store that hung in an abort deleted a disk that had been copied by hand

**Found by** a model-run test of [an earlier fix](destination-that-lost-its-network-deletes-a-disk-that-was-copied-cold.md). The destination's mount hung, the operator excluded the guest and copied its disk, and the mount came back.

**Cause.** The stream asked whose the copies were before it closed them, which hung, and read their times afterwards.

**Fix.** It asks again at the end, which costs nothing. The file is then set aside, so what that other bug leaves open holds here too.

**Test.** The rule is `OwnWritesTest.aCopyThatWasWrittenInALongGapIsNeverSpare`. The second question has no quick test, since it needs a close that hangs for 30 s. The finder's script showed it on real processes.
