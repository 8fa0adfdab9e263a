# An agent that was receiving a guest never joined a new cluster

**Found by** a model-run test of the operator's tools. All schedulers started on empty disks in mid-copy, and the destination
stayed silent for good.

**Cause.** An incarnation outlives its end until the log has settled the guests that it never resumed. A new cluster knows none of them.

**Fix.** It does not wait for a log that is new or restored.

**Test.** `AgentTest.alsoWhileItIsReceivingAGuestThatTheNewClusterWillNeverSettle`.

**Cost.** A new cluster does not know the half-made copy, so it is listed as a stray for the operator to end.
