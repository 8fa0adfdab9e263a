# A disk of no length kept its guest from moving

**Found by** a model-run test of disks. Each seed failed with "an I/O error (errno 22)".

**Cause.** The bitmap that shows a shrunken disk is marked by a write to the last byte, which such a disk lacks.

**Fix.** It gets the bitmap with no mark, since it cannot shrink.

**Test.** `SeedHazardsIT.aDiskOfNoLengthMovesWithTheOthers`, for raw and qcow2.

**Cost.** None.
