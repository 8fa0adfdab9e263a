# A guest's second store hid its first

**Found by** a model-run test of disks.

**How it showed.** After a failover, a rack was safe while its store served a guest's system disk.

**Cause.** A VM had one store, that of its last listed disk.

**Fix.** A VM counts on every store from which it has a file open. The store of its row stays unknown while it has a disk in no folder.

**Test.** `OpenFilesTest.aFileCountsThoughNoRow…` and `theRowsStoreStillCounts…`.

**Cost.** A guest with a moved disk and another outside every folder keeps its old store unknown until its row is corrected.
