# A guest that a destination could not load was blocked without the cause

**Found by** a model-run test, in which a destination had a larger `efi-e1000.rom`. The guest failed three times with "load of migration failed: Invalid argument".

**Cause.** QEMU 10.0 gives libvirt only an error number, and prints "Size mismatch" to its log. No survey asked about ROMs.

**Fix.** The source asks QEMU for the size of each network and video card's ROM and of the loader, since the files may have changed since the boot. A destination compares
its own files, which it finds where its QEMU's `-L help` says (`Firmware`). For any other failed load, the reason quotes QEMU's first errors from libvirt's log (`DomainLog`).

**Tests.** `LibvirtFitIT.aRomThatHasGrownSinceTheBootIsNamed` and `DomainLogTest`.

**Limits.** The default BIOS, which no definition names, is not compared. A guest with a job is not asked, since that could lengthen its downtime.
An unprivileged libvirt keeps its logs elsewhere, so the reason then only points to them.
