# After a move, a revert to a snapshot with memory failed and left the guest shut off

**Found by** a model-run test of cases that users of other products had reported. The destination's package had a larger ROM for the network card.

**Cause.** A ROM's size was stated only in the live definition. A revert ends the running guest, starts the snapshot's definition, and cannot load memory of another size.

**Fix.** The source tells the size of each snapshot's ROMs, and the destination states it in the snapshot's definition. That alone would not do, because outside a migration QEMU loads the card's file, and refuses one that exceeds the stated size. So the card is then given a small ROM of QEMU's own, which the snapshot's memory overwrites. The live definition gets the same, or a snapshot that is taken after the move could not be reverted to.

A snapshot with memory now also needs its machine type, CPU, firmware, networks and secrets of a destination, if its source has them.

**Cost.** A destination that lacks one of those no longer takes the guest, until that snapshot is deleted.

**Test.** `LibvirtFitIT.aSnapshotCanBeRevertedToOnAHostWhoseRomIsLarger`.
