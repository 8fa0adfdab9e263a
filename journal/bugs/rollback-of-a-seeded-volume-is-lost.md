# A shut-off guest arrived with the data from before its volume was rolled back

**Fixed. Found by** a model-run comparison of the product with how Linux counts writes.

**How it showed.** After `waves prepare`, the volume was changed from beneath, as `lvconvert --merge` does. The guest arrived with the seed's data, and its rack was called safe.

**Cause.** The seed was trusted while the kernel's count of writes to that one device stayed the same.

**Fix.** The attempt [compares the whole device by hashes](../current-copies.md). It costs one more reading of the device at both ends.

**Test.** `ShutOffDisksIT`.
