# A large soft spread group stalled the plan

**Found by** a model-run test of the planner. With 4,000 members and 600 hosts in one rack, `plan` gave no answer in 90
s.

**Cause.** Each look at a host walked all the group's VMs in the rack.

**Fix.** Hosts and racks keep a count for each soft group.

**Test.** `HostChoiceTest.aSoftGroupOfThousandsIsSpreadOverOneRack`.

**Cost.** None.
