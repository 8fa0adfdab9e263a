# Ending an evacuation ends its `--leave-shut-off`

**Open. Found by** a model-run test of the core, with no fault. After `drain --end evacuation` or `cancel --all`, the shut-off VMs that the option had left count again.
Their safe rack turns occupied, and a group with such a member stays split.

**Cause.** `ShutOffVms.rackLeavesAll` reads the option from the request that empties the host, and ending the evacuation drops that request's hosts.

**To try.** Log those VMs as left when the evacuation ends, with a mark by which a later `evacuate` or a change of halls takes it back. Without the mark, an `evacuate` that lacks the option would leave them too. Nothing has been built.

**Test.** `ShutOffVmsTest.anEvacuationsOptionOutlastsItsEnd`, which is expected to fail.
