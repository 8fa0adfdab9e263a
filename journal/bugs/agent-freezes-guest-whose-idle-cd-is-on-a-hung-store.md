# An idle agent froze a guest whose unused CD was on a hung store

**Found by** a model-run test that paused a FUSE store for 30 s.

**Seen.** The guest stood still for 28 s, with no move asked for.

**Cause.** The agent lists each guest's images every 2 s. QEMU answers by `fstat` on each, under its global lock.

**Fix.** Listings, seeds and the start of a move go through a `StorageProbe`, which first looks at the same files from the agent. If one does not answer in 1.5 s,
QEMU is not asked: a listing keeps what it last knew, and a move fails with that file's name. A cache of QEMU's answers was weighed, but sizes and snapshots
change with no sign in the block graph. A hang that begins between the two looks, or of a file that the agent may not see, still holds the guest.

**Test.** `OwnersActsIT.qemuIsNotAskedForItsImagesWhileTheStorageOfOneHangs`.

**Narrowed.** Listings now [keep QEMU's answers while the block graph stands](agent-freezes-guest-on-stalled-ceph.md), so a guest with no disk in a disk folder is
asked only when its disks change. One with such a disk is still asked every 20 s, behind the probe, since the plan needs its size and snapshots. Reading those from
the image's header was weighed, but QEMU keeps new bitmaps and sizes in memory. The race remains for those guests, and `aStoreThatHangsJustAfter…` is expected to fail.
