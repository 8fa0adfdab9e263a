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

**What was left.** If a disk error stopped such a guest in mid-copy, QEMU dropped its other disks that were away, and they were mended
later. We first blamed the guard, but it happens with the guard on. QEMU cannot store the bitmap as it gives up the disks
("Lost persistent bitmaps during inactivation"), so it fails the final copy by itself and at once takes the others back. The bare
driver now stops QEMU before that, by `pause-before-switchover`: `QemuHazardsIT.anOutageCostsNoDiskOfAGuestWithAStoredBitmap`.
libvirt passes that pause by itself, so there a guest with a stored bitmap and a second qcow2 disk is listed and not moved:
`LibvirtDriverIT.aGuestWithAStoredBitmapAndAnotherImageIsListedAndNotSent`. That costs such guests their live move, unless their
checkpoints are deleted.
