# A storage outage in mid-copy cost a guest its disk

**Found by** a model-run test with a guest that stops on disk errors. After the outage its owner resumed it, and every
read failed. Nothing had warned of that.

**Cause.** QEMU makes a stopped guest's final copy unasked, and gives up its disks for it. The agent then broke that copy.
QEMU took the disks back at once, in the very outage that had stopped the guest, and dropped them.

**Fix.** The agent drains such a copy and leaves its return path open, so that QEMU neither finishes nor fails it. It breaks
the copy once a probe shows that the storage answers (`DiskGuard`). If the copy breaks anyway, as when the agent dies, a
bare QEMU's plain image is opened again. For [the other kinds](source-loses-disk-while-storage-is-away.md) status gives the loss.

To let the copy finish was simpler, and was not built: the disks then stay given up, and an owner's early `cont` drops them.

**Test.** `QemuHazardsIT.aGuestThatStopsInItsCopyWhileTheStorageIsAwayKeepsItsDisk`. Under libvirt, which shares the code,
only the script that found it has been run.

**Cost.** The attempt stays open for as long as the outage, and QEMU refuses a `cont` meanwhile. A guest with a qcow2 disk
that is paused in mid-copy has the rest of its memory drained first.
