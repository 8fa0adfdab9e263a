# Where a window has too many VMs, plan and night leave different ones

**Open. Found by** `bench/planner agreement`, as in seeds 492, 622 and 634. The plan says that such a hall does not fit,
but the night may move a VM that it named, or leave another.

**Cause.** Which VM is last turns on seconds, and the leader plans again from its own samples. VMs that the plan gives
up are still tried.

**Tried.** Those now go last, which removed some of the cases. Never trying them would make the two agree more often, by
leaving VMs that could move.

Later plans now keep earlier hosts that serve better, and count a split's time in hand. That cured the halls that fit.
Of 194 fresh halls that did not, 13 still disagree, all but one over a window. In six the night leaves VMs that the plan did
not name; in the others it only moves some that the plan gave up. To agree always, the night would have to follow the
rehearsal to the second, which measured rates never do.

**Test.** `AgreementTest.whereAWindowHasTooManyVmsBothLeaveTheSameOnes`, expected to fail.
