# A guest never moved once somebody had taken a snapshot of its RBD seed

**Found by** a model's reading of the code, and then shown on real Ceph.

**Seen.** After `rbd snap create` on a seed and `waves prepare --end`, the seed stayed "clearing". A later evacuation waited for it for good.

**Cause.** Ceph removes no image that has a snapshot, and a VM gets no new seed until its last one has been cleared. A job that takes a snapshot of every image in a pool is enough.

**Fix.** Such a seed goes to the trash. Purging its snapshots was rejected, since they are somebody else's.

**Cost.** It keeps its space until an operator removes it, and only the agent's log says so.

**Test.** `RbdMovesIT.aSeedOfWhichSomebodyHasTakenASnapshotEndsInTheTrash`.
