# A disk with a stored bitmap was taken for dropped while its storage was away

**Found by** a model-run test that cancelled a libvirt guest's move while one of its disks failed every read.

**Seen.** The agent suspended the running guest for the whole outage. The same mistake turned off the
[guard against outages](storage-outage-in-copy-drops-disk.md), so that QEMU really dropped another disk.

**Cause.** Every refusal of `query-named-block-nodes` counted as a dropped disk. QEMU also refuses it when it cannot read an
image's bitmap directory.

**Fix.** Any other refusal than that of a drop means that storage is away. QEMU names only the first node at fault, so each
image is then asked whether it has been dropped.

**Test.** `QemuHazardsIT.anUnreadableBitmapIsNotTakenForADroppedDisk`.

**Cost.** A few commands for each image, only during such an outage.
