# After a seed, `loadvm` reverted only some disks

**Found by** a model-run test of owners' acts on guests whose disks move.

**Seen.** "Device has active dirty bitmaps". The shared disk had been rolled back by then, and the local disk and the memory had not.

**Cause.** QEMU reverts disks one by one, and refuses one with a bitmap. The seed's stayed until its transfer ended, though an image with snapshots is never copied.

**Fix.** They are removed from such an image as soon as QEMU tells of the resume that ends `savevm`, and whenever the disk is refused.
The cost is that the seed is later checked by hashes.

A `loadvm` within milliseconds of the `savevm`, or while the agent was down, still met them. So a tracked guest now has an unused writable node that can hold no snapshot, for which
QEMU refuses both commands before it touches a disk (`SnapshotGuard`). That takes `savevm` from the owner for all the days of a seed, but an image with snapshots could not have moved anyway.
`snapshot-save` and `snapshot-load` with a list of nodes pass the guard, and have only the first fix.

**Tests.** `OwnersActsIT.aSnapshotOfASeededGuestCanBeLoaded` and `qemuRefusesToSaveOrLoadASnapshotUntilTheSeedHasEnded`.
