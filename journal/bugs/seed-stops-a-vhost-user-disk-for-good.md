# A seed stopped a guest's vhost-user disk for good

**Found by** a model-run test of images, before any release had it. The guest's I/O hung from `prepare` on.

**Cause.** The fix for [stalled disks](seed-freezes-guest-while-another-disk-stalls.md) asked for the queues of every
device with the virtio name of a disk. Vhost devices have those names too, and `x-query-virtio-queue-status` stops their
queue.

**Fix.** Only devices of the types `virtio-blk-device` and `virtio-scsi-device` are asked. Going by `vhost-started` would
have missed a device that starts between two commands. A vhost device's requests never pass QEMU's block layer, so
there is nothing to wait for.

**Test.** `DiskQueuesTest.itNeverAsksForTheQueuesOfAVhostDevice`.

**Cost.** One more monitor command for each virtio device, each time that a seed looks at the queues.
