# A device with the name of its block node silenced its host

**Found by** a model-run test of owners' acts on guests whose disks move.

**Seen.** Every listing failed with `StackOverflowError`.

**Cause.** `BlockGraph` kept edges by name, and QEMU names a device's backend by its id, so the node was its own child.

**Fix.** The edges of drives, devices and jobs are kept apart from those of nodes.

**Test.** `GuestPartsIT.aDeviceMayHaveTheNameOfItsNode`.
