# A rack was safe though an agent listed a guest's disk on its store

**Found by** a model-run test of disks.

**How it showed.** db ran in the other hall, on a store that its row did not name. That store's rack was called safe.

**Cause.** The index by store was made from the files, before any listing.

**Fix.** The index follows the log and the listings.

**Test.** `OpenFilesTest.aFileCountsThoughNoRow…`.
