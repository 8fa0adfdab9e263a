# A copy undid writes to a memory file that both hosts mapped

**Found by** a model-run test of a guest with an NVDIMM on shared storage.

**Seen.** The guest read back the value before the one that it had flushed, while it still ran at its source.

**Cause.** Both QEMUs mapped the file shared, so the destination stored each page over the live one. No driver looked at memory backends.

**Fix.** `MemoryRisks` passes only anonymous memory, private mappings, and shared mappings of a file on a local kind of file system that
libvirt has not been told is shared. Any other guest is listed. Local shared memory must pass, since vhost-user needs it.
A bare destination judges its own QEMU in the same way, since the start program chooses the files. It also refuses the source's very file, which two hosts on one
machine can share, and first turns `discard-data` off, with which that QEMU's end would empty the file.

`x-ignore-shared` was weighed, and not built. It skips every shared file, local ones too, and needs mappings that are coherent between hosts, which NFS does not give.

**Cost.** Such a guest needs a cold move.

**Tests.** `LibvirtFitIT.aGuestThatWritesItsMemoryToSharedStorageIsListed`, `GuestPartsIT.noCopyIsMadeIntoTheFileInWhichTheGuestRuns` and
`memoryThatIsEachHostsOwnArrivesWhole`.
