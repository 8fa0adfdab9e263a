# A seed that its destination had lost was still called seeded

**Found by** a model-run test of disks.

**How it showed.** The destination booted with a new, empty disk, and `prepare --watch` exited with 0.

**Cause.** A seed's stage came from its source's bitmaps alone.

**Fix.** `SeedDestination` tells the source when the copies are gone, and the [seed](../seeding.md) is made again.

**Test.** `DiskMovesContract.aSeedThatItsDestinationHasLostIsNoLongerCalledSeeded`.
