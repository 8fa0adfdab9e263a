# An RBD image with a persistent write-back cache could have lost writes

**Found by** a model's reading of Ceph's documentation. It was not shown, because Debian ships no such cache.

**Cause.** With `rbd_persistent_cache_mode`, a flush ends in a cache on the guest's host. So Ceph's map can lack an object that a running guest has written, and a crashed guest's last writes are only on that host.

**Fix.** An image whose metadata has the state of such a cache is not copied, and the survey names it.

**Cost.** One more `rbd` for each disk when a stream opens.

**Test.** `RbdMovesIT.anImageWithWritesInAHostsCacheIsNotCopied`, which sets that metadata by hand.
