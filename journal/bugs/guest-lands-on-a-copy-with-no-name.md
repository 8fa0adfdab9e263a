# A guest could land on a copy whose name had been removed

**Found by** a model-run reading of the disks' code. Under libvirt one trial lost nothing. A bare QEMU keeps the file open, and was not run.

**Cause.** Nothing looked at the name again once it was given. After the landing the hidden name is deleted, and that would have been the last.

**Fix.** The destination checks each name before it calls the disks whole, and the attempt fails otherwise. It costs four looks at each disk's files in the pause.

**Test.** `DiskIdentityIT.noGuestLandsOnACopyThatHasLostItsName`.
