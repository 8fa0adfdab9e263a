# A switchover committed after `pause` was acknowledged

Found by a model-run test of the core under faults. The leader and then the source's agent froze with the guest ready.
The operator paused the evacuation, and the commit followed 3 s later.

**Cause.** Only the order to stop looked at the pause and the start time.

**Fix.** The ledger turns such a commit into an abort, as it does for a window, unless the group is already crossing.

**Test.** `LedgerTest.aCommitThatFollowsAPauseIsAnAbort`.

**Cost.** A guest that is stopped just as a pause is logged is copied again. It needs format 3.
