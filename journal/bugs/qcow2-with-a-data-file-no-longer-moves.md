# A qcow2 image with a data file no longer moved

**Found by** a model-run test of images, before any release had it. The VM stayed blocked, as QEMU could not get a lock.

**Cause.** The second node that [checks the tables](seed-takes-a-disk-with-a-hidden-flaw-from-its-guest.md) opened the
data file too, which the guest had locked.

**Fix.** That node reads only tables, so it gets an empty node as its data file.

**Test.** `SeedHazardsIT.anImageWithADataFileArrivesWhole`.

**Cost.** None.
