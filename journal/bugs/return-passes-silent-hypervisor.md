# A return began though the original hosts' hypervisors hung

**Found by** a model-run test of the operator's tools. `racks` said that the host did not answer, and `return` exited
with 0.

**Cause.** The check asked only whether the agent was connected.

**Fix.** It has the empty racks list their guests afresh, and shares `HostStatus.overdue` with `survey`.

**Test.** `CommandRoutesIT.aReturnWaitsForAnOriginalHostWhoseHypervisorHangs`.

**Cost.** `return` waits for those listings, as `racks` does.
