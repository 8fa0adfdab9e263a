# A start-up cache whose jars were lost in a power cut stopped every start

**Found by** a model-run test of the operator's tools. With the files that were never synced left empty, an agent exited
with "Invalid or corrupt jarfile" for ever.

**Cause.** Only `classes`, which marks the cache as complete, was synced.

**Fix.** The jars and their folders are synced before it.

**Test.** `StartCacheTest`, which records the syncs.

**Cost.** Some 35 syncs, once for each build and role, in the background.
