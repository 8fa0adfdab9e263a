# A kernel or initrd on an emptied store did not count for its rack

**Found by** a model-run reading of the libvirt driver. A test on a real daemon showed that a guest's listing lacked its kernel.

**Cause.** Of a guest's next boot, only the disks were listed.

**Fix.** The stored definition's kernel, initrd, shim, device tree, ACPI tables and option ROMs count, as do its firmware, shared folders and other files
(`DomainDisks.filesToStart`). Under bare QEMU the agent knows nothing of a next boot.

**Test.** `LibvirtFitIT.aDiskOfTheNextBootCountsAsOpen`, and `DomainDisksTest`.

**Cost.** None.
