# A storage outage in mid-copy cost a guest its disk

**Found by** a model-run test with a guest that stops on disk errors. After the outage its owner resumed it, and every
read failed. Nothing had warned of that.

**Cause.** QEMU makes a stopped guest's final copy unasked, and gives up its disks for it. The agent then broke that copy.
QEMU took the disks back at once, in the very outage that had stopped the guest, and dropped them.

**Fix.** The agent drains such a copy and leaves its return path open, so that QEMU neither finishes nor fails it. It breaks
the copy once a probe shows that the storage answers (`DiskGuard`). If the copy breaks anyway, as when the agent dies, the
image is [opened again](source-loses-disk-while-storage-is-away.md).

To let the copy finish was simpler, and was not built: the disks then stay given up, and an owner's early `cont` drops them.

**Test.** `QemuHazardsIT.aGuestThatStopsInItsCopyWhileTheStorageIsAwayKeepsItsDisk`. Under libvirt, which shares the code,
only the script that found it has been run.

**Cost.** The attempt stays open for as long as the outage, and QEMU refuses a `cont` meanwhile.
