# Files that dropped a dead host made its rack safe, with a shut-off VM in it

**Found by** a model-run test of the racks' states in the lab.

**How it showed.** A host with a shut-off VM was declared off, and the next files lacked it. Its rack was called safe. Before that, `resolve --gone` did not free the rack, though the manual says that it does.

**Cause.** Of a host that the files lack, `RackCheck` asked only whether it was off or ran guests.

**Fix.** Such a host's shut-off VMs occupy its last rack until they are left, or make every rack unknown if it never had one. `resolve --gone` removes the VM from the record of a host that is off.

**Cost.** None.

**Test.** `StayingDefinitionsTest.filesThatDropADeadHost…`.
