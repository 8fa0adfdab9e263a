# A disk with `copy_on_read` that had been resized never moved

**Found by** a model-run test of an administrator's acts under libvirt. The hall fitted, and the seed failed for ever with "Bitmaps are of different sizes".

**Cause.** `virsh blockresize` resizes the image's node, and the filter above it keeps its old size. The agent took the filter's.

**Fix.** A disk's size is that of the image beneath its filters (`DiskLayout.sizeBytesOf`). The checks for a resize during a copy, or while a destination
starts, had the same mistake and now use it too.

**Test.** `SeedHazardsIT.anImageThatWasResizedBeneathAFilterMovesWhole`.

**Cost.** None.
