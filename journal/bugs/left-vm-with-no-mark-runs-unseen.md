# A left VM can run unseen if its agent lists no use mark

**Open. Found by** reading [the design of the use marks](../use-marks.md).

**How it shows.** A VM is left on a host whose agent is of an earlier release, or cannot read libvirt's logs. It is started and shut off while no leader is up, or in a silence of under 5 s. Its rack is still called safe.

**Cause.** With no mark, only a restart of the agent or a logged silence puts the decision in doubt.

**Not tried.** Each new leader could doubt all such decisions. Every failover would then need a new `waves leave` on those hosts, and a short silence would still be missed.

**Test.** `StayingDefinitionsTest.aLeftVmWhoseAgentListsNoMark…`, which is expected to fail.
