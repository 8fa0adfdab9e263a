# A guest that a destination could not load was blocked without the cause

**Found by** a model-run test, in which a destination had a larger `efi-e1000.rom`. The guest failed three times with "load of migration failed: Invalid argument".

**Cause.** QEMU 10.0 gives libvirt only an error number, and prints "Size mismatch" to its log. A destination's QEMU sizes a ROM's memory by its own file, though the content comes in the stream.

**Fix.** The guest now moves. The source asks its QEMU for the size of each network and video card's ROM, since the files may have changed since the boot. A destination whose file, found where its QEMU's
`-L help` says, gives another size sets `romsize` in the live definition (`OptionRom`). The firmware has no such setting, so a survey compares its size (`Firmware`).
For any other failed load, the reason quotes QEMU's first errors from libvirt's log (`DomainLog`).

| tried or weighed | result |
| --- | --- |
| only have the survey name the ROM, and block the guest | It worked, and was replaced. One upgrade of iPXE would have sent every guest that booted before it to a cold move. |
| a placeholder file of the old size in `<rom file>` | It must outlive the agent's folder, and every later destination would be asked for it. |
| always state the size | Every moved guest would then be refused by agents of 7eb84657, which accept no override. Now only one that could not have moved at all is. |

**Tests.** `LibvirtFitIT.aGuestWhoseRomHasGrownSinceItsBootMovesAndComesBack`, `aFirmwareOfAnotherSizeIsNamed` and `DomainLogTest`.

**Limits.** The default BIOS, which no definition names, is not compared. A survey does not ask a guest that has a job, since that could lengthen its downtime.
An unprivileged libvirt keeps its logs elsewhere, so the reason then only points to them. A definition that somebody copies from the running guest keeps the override, and cannot boot with a larger ROM.
