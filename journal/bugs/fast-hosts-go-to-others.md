# A hall fits, and the night finds no fast host for a busy group

**Open. Found by** `bench/planner agreement`. In seed 1555 the plan has fast hosts for all of a staged group. The night
has one member on a port of 2.5 Gbps, and blocks the group with that reason. Seed 31 showed the opposite.

**Cause.** The leader places VMs by its own samples and plans again as moves land, so its hosts differ from the plan's.
Once the fast hosts are full, nothing moves a landed VM to make room. Which step loses the room was not traced, and no
fix was tried.

**Test.** `AgreementTest.aBusyGroupGetsTheFastHostsThatThePlanHadForIt`, expected to fail.
