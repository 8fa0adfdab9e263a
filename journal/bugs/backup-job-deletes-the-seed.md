# A backup of a seeded guest deleted its seed

**Found by** a model-run test of guests and their disks.

**Cause.** The target beneath the backup's filter passed for the disk's file, so the disk left the listing.

**Fix.** A disk's file is found along the roles `file` and `backing`. The disk stays listed, with the backup as its
obstacle.

**Test.** `SeedHazardsIT.aDiskThatIsBeingBackedUpIsListedAsItself`.

**Cost.** None.
