# A destination whose store hung deleted a disk that had been copied by hand

**Found by** a model-run test of [an earlier fix](cut-off-destination-deletes-a-disk-that-was-copied-cold.md). The destination of a busy disk lost its schedulers and its mount.
The operator copied the disk cold, and the destination deleted it when it came back.

**Cause.** The beat that had hung landed after the `cp`, and vouched for it.

**Fix.** The agent remembers its last beat. If a busy copy was written in a gap of 30 s or more, the attempt fails and the copy is set aside, and not deleted.

Such a file is now [kept](write-just-after-a-move-passes-for-its-own.md): `disks` says so, and `--delete-all` leaves it.

**Why it loses its name.** Its guest does not boot until the file is moved back. The host's own hung writes land as it comes back,
and no time tells them from the operator's. They also land on the operator's copy, which nothing can prevent. Leaving every such file was tried: it
[blocked the VM](frozen-destination-leaves-its-half-made-copy-as-the-guests-disk.md) after a mere freeze, and left half a disk that anybody could boot. Leaving it only until the VM's next attempt was not tried.

**Test.** `OwnWritesTest.aCopyThatWasWrittenInALongGapIsNeverSpare`. `DiskIdentityIT.aDestinationKeepsCopiesThatSomebodyMayHaveWrittenInAGap` has the rest.

**Cost.** A busy disk is copied anew after its destination's store has hung for 30 s, and the old copy waits to be deleted.
