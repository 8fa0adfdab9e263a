# UEFI variables that a guest stored during its copy were lost

**Found by** a model-run test of ordinary guests under system libvirt.

**Seen.** The guest landed and ran, but 75 to 759 bytes that it had written were blank in the destination's NVRAM. At its next boot
it read an old value, or its firmware hung on the hole.

**Cause.** QEMU's flash device writes its memory and its image, but marks no page as dirty (`pflash_cfi01.c`, in 10.0.2 and in the
newest source). So the flash is sent once, and the destination writes that over its NVRAM at the resume. It is the device's own code, so KVM and
every driver suffer it.

**Fix.** `FlashWatch` sets a write threshold of one byte on each writable flash before the migration, and any write clears it. If that
happens while the first pass has yet to reach the flash, which comes after all larger blocks, the threshold is set again. After that the attempt
fails: at the next poll, or at the latest between the final copy and `READY`. The next attempt carries the variable.

| weighed, and not built | why not |
| --- | --- |
| a dirty bitmap | It gives no event, so each poll would list the images and touch their storage. A dead agent would leave it behind. |
| add the flash's pages to the end of the stream | The agent would have to find the end of the devices' state, which has no lengths, and could not read a flash that was stopped in mid-command. |
| have QEMU mark the pages | No monitor command does. |

**Cost.** A guest that stores a variable late in its copy is copied again. One that does so without rest never lands, and is blocked with that reason.

**Tests.** `GuestPartsIT.aVariableThatIsStored...`, which program the flash over its bus, and
`LibvirtDriverIT.aCopyWhoseFlashWasWrittenAfterItWasSentIsNeverWhole`.
