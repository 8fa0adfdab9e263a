# A definition that ran while its host was silent stayed a leftover

**Found by** a model-run test of [the rule for leftovers](../leftover-definitions.md), on real libvirt.

**How it showed.** A leftover with its own disk was started and shut off while its agent was frozen, or was down just as the VM's own host had died. Its rack was called safe.

**Cause.** Only a restart of the agent counted as a gap in the watch. And "the VM runs elsewhere" was read from the row, though that host was silent.

**Fix.** The leader logs each host that falls silent. Its definitions with data of their own then need new proof, and its running VMs give none until it lists them again.

**Cost.** Two more entries in the log for each silence of a host that has guests. The definition on the VM's logged host still moves, while its rival stays and occupies its rack.

**Tests.** `StayingDefinitionsTest.aLeftoverMayHaveRunWhileItsHostWasSilent`. `NewestDataTest` now also freezes and cuts agents off.
