# A destination that was out of touch deleted a disk that had been copied by hand

**Found by** a model-run test under system libvirt. It is what [an earlier fix](returning-destination-deletes-a-running-guests-disk.md) left.

**How it showed.** A destination was cut off in mid-copy, and its agent lived. The operator shut the guest down, copied its image with `cp`, and removed the original. Back in touch, the destination deleted the only disk.

**Cause.** The stream stayed open until the outcome was heard. Its pulse beat all that time, and the copy's time was read only at the close, after the `cp`.

**Fix.** A stream that has written nothing for 2 s flushes its copies, and notes their exact times (`OwnWrites`). It compares those before each beat, and before it writes, flushes or closes again.
If somebody else has written, the attempt fails, and `qemu-nbd` is killed, since a clean end would write its tables over the new file.
A time that changes within 5 s of the last write is taken as the store's correction. That is a precaution, since no shared file system was run.

| option | why not |
| --- | --- |
| beat only at each write | A write that a store holds up lands late, and NFS stamps a file when its cache is written back. Both would pass for another's, and block the VM. |
| close a stream that is silent | Its source may only lack a lease, and would have to begin again. |

**Test.** `DiskIdentityIT.aStreamThatStoodStillGoesOnOnlyIfNobodyElseHasWrittenItsCopies`. The first version caused [two](agents-restart-throws-away-a-quiet-guests-seed.md)
[bugs](frozen-destination-leaves-its-half-made-copy-as-the-guests-disk.md), and left [a gap](destination-that-lost-its-network-deletes-a-disk-that-was-copied-cold.md).

**Cost.** One more flush when a disk falls quiet in a move. The first write after that, which may be in the pause, first reads each copy's time.
