# A guest that fell back to an evacuated host had no request

**Found by** a model-run reading of the ledger, and shown in its tests but not on real processes. A drain's switchover was committed, the drain was ended, and `evacuate` came before the commit was reverted.
The guest then ran in the hall for good, and the night ended without it. So did one that a restore showed to have landed on a host that had been evacuated since.

**Cause.** `evacuate` asks for the VMs that the log has on its hosts. A boot or new files take a VM into the scope later, but a revert or a ruling did not.

**Fix.** Both now do (`AttemptEntries.followScope`). A cancel that was given meanwhile holds.

**Tests.** The first four of `LateOutcomesTest`.

**Cost.** None.
