# A seed froze its guest while another of its disks stalled

**Found by** a model-run test of guests and their disks. The guest stood still for 19 of the 20 s in which a read of its
second disk waited.

**Cause.** QEMU begins each `transaction` by waiting, in its main loop, for the requests of all disks. A trial showed
that `block-export-add` does so too, whereas the plain bitmap commands and `query-block` do not.

**Fix.** Bitmaps change by plain commands. Each round needs a new export, so a seed first waits, outside QEMU, until
each queue of the guest's virtio disks has been seen empty or moving. What is left is a stall that begins in the moment
between, or that no such queue shows, as on SATA.

**Test.** `SeedHazardsIT.aCheckpointDoesNotWaitForTheRequestsOfAnotherDisk` and `DiskQueuesTest`.

**Cost.** About two more monitor commands for each disk in the pause, and two for each queue in each round of a seed.

**Tried for other disks,** on QEMU 10.0.2, with an IDE disk whose read was stalled.

| option | outcome |
| --- | --- |
| see the stall in `query-blockstats`, `query-block` or the block graph | Each answer was the same as with no request. |
| keep one export, and refill its bitmap for each round | QEMU refuses to change a bitmap that it serves. |
| refuse to seed beside any other disk, with a waiver | Not built. It would block every guest with a SATA disk or a loaded CD, to avoid a stall that loses nothing and needs stalled storage. |
| look at every file that QEMU has open before each change of exports, and wait while one does not answer | Built (`HungStoreIT`). It covers a store that hangs whole, under any controller. It misses a store that answers `stat` but not a read, as NFS does from its attribute cache, and a disk that is no file. A seed's end now waits for such a store too. |
| read one block of each such disk's image past the cache, or its RBD image with `rbd export`, before each change of exports | Built (`UnqueuedDisks`, and `RbdMovesIT.aStallUnderADiskThatIsNotVirtioIsFoundByARead`). It costs a program for each image and change. It misses a stall of only some requests, and an image that the agent cannot read, as on NBD or iSCSI. |
| read each controller's registers | Not built. It needs code for each kind, and a mere look has [stopped a disk](seed-stops-a-vhost-user-disk-for-good.md) before. |

`SeedHazardsIT.aSeedDoesNotStopQemuForAStallThatNoVirtioQueueShows` is still expected to fail, since its stalled disk has no storage that the agent could read.
