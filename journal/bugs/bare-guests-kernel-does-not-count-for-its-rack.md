# A bare guest's kernel and initrd did not count for their store's rack

**Found by** a model-run reading of the bare driver.

**Cause.** The files that count were taken from QEMU's command line, but not from `-kernel`, `-initrd`, `-shim` or `-dtb`. So a rack could be called safe though a guest could not start again without it.

**Fix.** They count, as under libvirt.

**Test.** `QemuProcessTest.aKernelAndItsInitrdAreAmongAGuestsFiles`.

**Cost.** Such a guest holds up its store's rack.
