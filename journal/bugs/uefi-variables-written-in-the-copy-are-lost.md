# UEFI variables that a guest stored during its copy were lost

**Found by** a model-run test of ordinary guests under system libvirt.

**Seen.** The guest landed and ran, but 75 to 759 bytes that it had written were blank in the destination's NVRAM. At its next boot
it read an old value, or its firmware hung on the hole.

**Cause.** QEMU's flash device writes its memory and its image, but marks no page as dirty (`pflash_cfi01.c`, in 10.0.2 and in the
newest source). So the flash is sent once, and the destination writes that over its NVRAM at the resume. It is the device's own code, so KVM and
every driver suffer it.

**Fix.** `FlashWatch` sets a write threshold of one byte on each writable flash before the migration, and any write clears it. A write is harmless
while the first pass has yet to reach the flash, which comes after all larger blocks. For a later one, `FlashResend` follows the stream to the end of
the final copy of memory, and adds a section with the flash's image. Where it cannot, as for a qcow2 image, the attempt fails before `READY`, and the next one carries the variable.

| option | outcome |
| --- | --- |
| only fail the attempt | Built first. Nothing was lost, but a guest that stored variables without rest was blocked after three copies. |
| **send the flash again** | That guest lands at its first attempt. |
| add the section before the final copy | QEMU's next page need not name its block, and would land in the flash. |
| read the flash through the monitor | QEMU answers nothing in a final copy, and a flash in mid-command reads as its status. |
| a dirty bitmap in place of the threshold | It gives no event, so each poll would list the images and touch their storage. |
| have QEMU mark the pages | No monitor command does. |

**Cost.** About 0.5 MB more in the pause of a guest that has stored a variable, or a second copy where its NVRAM cannot be read.

**Tests.** `GuestPartsIT.aVariableThatIsStored...`, which program the flash over its bus, and
`LibvirtDriverIT.aFlashThatIsWrittenAfterItWasSentIsSentAgain` with the test after it.
