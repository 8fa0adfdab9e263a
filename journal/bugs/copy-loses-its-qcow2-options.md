# A moved disk lost its cluster size and other qcow2 options

**Found by** a model-run reading of the agent.

**How it showed.** `qemu-img info` gave the defaults for every copy. An image with clusters of 2 MiB then needs 32 times the cache for its tables.

**Cause.** The source offered only a format and a size.

**Fix.** It also offers the cluster size, version, width of refcounts, lazy refcounts, subclusters and kind of compression. They are numbers and flags, so no text of a source reaches `qemu-img`.
An image does not record whether it was preallocated, and a copy stays thin.

**Test.** `DiskIdentityIT.aCopyHasTheOptionsOfItsOriginal`.

**Cost.** A seed that an earlier release began keeps the defaults. Large clusters above a sparse backing image with small ones take more room than the plan counts.
