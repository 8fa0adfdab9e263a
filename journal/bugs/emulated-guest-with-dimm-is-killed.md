# Moving an emulated guest with a DIMM destroyed it

**Found by** a model-run test of kinds of memory.

**Seen.** The source's QEMU aborted in `tlb_reset_dirty_range_all`. With a DIMM larger than main memory, the guest arrived with wrong memory.

**Cause.** After a look for dirty pages, QEMU resets the TLB for a range that lacks the block's offset
(`cpu_physical_memory_sync_dirty_bitmap`, in 10.0.2 and in the newest source). So only the block that was made first is tracked, and a larger
block fails an assertion. KVM has no such TLB.

**Fix.** `MemoryRisks` lists an emulated guest unless its memory is the first block, and no device's is larger. That covers DIMMs, NUMA nodes, an unused
backend and large video memory. A virtio-mem device with nothing plugged passes. Video memory that is smaller is not tracked either, and may arrive stale.

**Cost.** Those guests need KVM or a cold move. No move of a guest with a DIMM can now be tested without KVM.

**Tests.** `OrdinaryQemuIT.aPluggedDimmIsCountedApartAndKeepsAnEmulatedGuestFromMoving`, which moved such a guest before, and
`GuestPartsIT.anEmulatedGuestWhoseWritesQemuWouldMissIsListed`.
