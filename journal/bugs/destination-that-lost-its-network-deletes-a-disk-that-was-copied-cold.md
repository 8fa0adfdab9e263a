# A destination whose store hung deleted a disk that had been copied by hand

**Partly open. Found by** a model-run test of [an earlier fix](cut-off-destination-deletes-a-disk-that-was-copied-cold.md). The destination of a busy disk lost its schedulers and its mount.
The operator copied the disk cold, and the destination deleted it when it came back.

**Cause.** The beat that had hung landed after the `cp`, and vouched for it.

**Fix.** The agent remembers its last beat. If a busy copy was written in a gap of 30 s or more, the attempt fails and the copy is set aside, and not deleted.

**Left.** The file still loses its name, so its guest does not boot until it is moved back, and `disks --delete-all` would delete it. The host's own hung writes land as it comes back,
and no time tells them from the operator's. They also land on the operator's copy, which nothing can prevent. Leaving every such file was tried: it
[blocked the VM](frozen-destination-leaves-its-half-made-copy-as-the-guests-disk.md) after a mere freeze, and left half a disk that anybody could boot. Leaving it only until the VM's next attempt was not tried.

**Test.** `OwnWritesTest.aCopyThatWasWrittenInALongGapIsNeverSpare`. `andIsLeftToWhoeverWroteIt` is expected to fail.

**Cost.** A busy disk is copied anew after its destination's store has hung for 30 s, and the old copy waits to be deleted.
