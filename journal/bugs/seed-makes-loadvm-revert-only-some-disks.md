# After a seed, `loadvm` reverted only some disks

**Found by** a model-run test of owners' acts on guests whose disks move.

**Seen.** "Device has active dirty bitmaps". The shared disk had been rolled back by then, and the local disk and the memory had not.

**Cause.** QEMU reverts disks one by one, and refuses one with a bitmap. The seed's stayed until its transfer ended, though an image with snapshots is never copied.

**Fix.** They are removed from such an image as soon as QEMU tells of the resume that ends `savevm`, and whenever the disk is refused.
A `loadvm` within milliseconds of the `savevm`, or while the agent is down, still meets them. An unused writable node would make QEMU refuse both
commands at once, but would take snapshots from the owner for all the days of a seed. The cost is that the seed is later checked by hashes.

**Test.** `OwnersActsIT.aSnapshotOfASeededGuestCanBeLoaded`.
