# A guest stayed blocked for 42 s after its RBD snapshot was purged

**Found by** a model-run trace of `checks/ceph`. The runbook promises 20 s.

**Cause.** A listing returned the remembered obstacle, and only then asked Ceph again. Nothing announced the answer, so it waited for the next listing, 20 s later.
A pool's first answer about its space could miss its listing in the same way, so an early survey found no host with that pool.

**Fix.** The agent's look for changed disks, every 2 s, also asks about the obstacle that has gone unchecked for longest. A changed answer, or a store's first one, has the guests listed at once.

**Cost.** At most one more `rbd info` every 2 s for each pool with a blocked image.

**Test.** `RbdMovesIT.anObstacleThatHasGoneIsNewsWithNoFurtherListing`.
