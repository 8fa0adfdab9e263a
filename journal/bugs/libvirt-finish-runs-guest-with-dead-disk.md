# Under libvirt, a guest was run at its destination with a dead disk

**Found by** a model-run test with a qcow2 image on NBD. The destination lost its storage for 5 s at Finish. The guest ran
there with every read failing, its good copy was dropped, and status said that it had moved.

**Cause.** Finish takes the disks, and succeeds even if QEMU drops one. The agent checked the disks only before a second
resume, as if nothing had tried them yet.

**Fix.** They are checked before every resume. The refusal comes before any order to run, so the source takes the guest back.

**The same at the source.** libvirt resumes the guest of a broken copy by itself, and did so with a dropped disk. The
agent now suspends such a guest, and [gives it the disk back](source-loses-disk-while-storage-is-away.md).

**Test.** `LibvirtDriverIT.aDestinationThatDropsADiskInFinishNeverRunsTheGuest` and
`aSourceThatLibvirtHasResumedWithoutItsDiskIsStoppedUntilItHasItBack`.

**Cost.** One more monitor command in each pause.
