# A disk with a stored bitmap was taken for dropped while its storage was away

**Found by** a model-run test that cancelled a libvirt guest's move while one of its disks failed every read.

**Seen.** The agent suspended the running guest for the whole outage. The same mistake turned off the
[guard against outages](storage-outage-in-copy-drops-disk.md).

**Cause.** Every refusal of `query-named-block-nodes` counted as a dropped disk. QEMU also refuses it when it cannot read an
image's bitmap directory.

**Fix.** Any other refusal than that of a drop means that storage is away. QEMU names only the first node at fault, so each
image is then asked whether it has been dropped.

**Test.** `QemuHazardsIT.anUnreadableBitmapIsNotTakenForADroppedDisk`.

**Cost.** A few commands for each image, only during such an outage.

**Still open.** If a disk error stops such a guest in mid-copy, QEMU drops its other disks that are away, and they are mended
later. We first blamed the guard, but it happens with the guard on. QEMU cannot store the bitmap as it gives up the disks
("Lost persistent bitmaps during inactivation"), so it fails the final copy by itself and at once takes the others back. Only
a copy that is broken before that would spare them, which is a race. No fix was built.
`QemuHazardsIT.anOutageCostsNoDiskOfAGuestWithAStoredBitmap` is expected to fail.
