# A raw disk with an `offset` arrived shifted and shorter

**Found by** a model-run test of real guests.

**Cause.** The copy begins at the guest's first byte, and the destination's QEMU skipped the offset again. Only the path and the format were checked.

**Fix.** `QemuDiskMoves.requireOpened` checks the size too, and refuses the guest.

**Test.** None. The trial that found it passes.
