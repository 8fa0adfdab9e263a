# Where a window has too many VMs, plan and night leave different ones

**Open. Found by** `bench/planner agreement`, as in seeds 492, 622 and 634. The plan says that such a hall does not fit,
but the night may move a VM that it named, or leave another.

**Cause.** Which VM is last turns on seconds, and the leader plans again from its own samples. VMs that the plan gives
up are still tried.

**Tried.** Those now go last, which removed some of the cases. Never trying them would make the two agree more often, by
leaving VMs that could move.

**Test.** `AgreementTest.whereAWindowHasTooManyVmsBothLeaveTheSameOnes`, expected to fail.
