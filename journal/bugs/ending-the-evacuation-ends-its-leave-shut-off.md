# Ending an evacuation ended its `--leave-shut-off`

**Found by** a model-run test of the core, with no fault.

**How it showed.** After `drain --end evacuation` or `cancel --all`, the shut-off VMs that the option had left counted again. Their safe rack turned occupied, and a group with such a member stayed split.

**Cause.** `ShutOffVms.rackLeavesAll` reads the option from the request that empties the host, and ending the evacuation drops that request's hosts.

**Fix.** As the evacuation ends, the VMs that its option has left are logged as left by name, with the mark `of_evacuation`. Such a decision gives way to any later request that empties the host without the option, and ends when the halls change.
A flag on the host was the other choice. It would have gone on leaving every VM that was shut off there, months after the host was back in service.

**Cost.** One more logged field, and one row for each host that has such VMs.

**Tests.** `ShutOffVmsTest.anEvacuationsOptionOutlastsItsEnd` and `StayingDefinitionsTest.aMemberThatAnEvacuationHasLeft…`.
