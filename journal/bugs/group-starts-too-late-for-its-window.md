# A group on one host began too late for its window

**Found by** a model-run test of the planner. A copy of 42 s began 7 s before a window of 20 s.

**Cause.** A unit's time left out the hosts and racks that its members share.

**Fix.** It counts them.

**Test.** `PlanAndNightTest.aGroupOnOneHostBeginsInTimeForItsWindow`.

**Cost.** None. Lone VMs that share a window are still each released as if alone, which the plan forecasts.
