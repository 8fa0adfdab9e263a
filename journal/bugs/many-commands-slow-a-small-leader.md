# A command a second stopped an evacuation whose leader had two cores

**Found by** a model-run test of the brief's hall on 13 machines, with operators' commands beside status reads.

**How it showed.** No guest landed for up to 26 s, and status told the operator to check the schedulers' disks.

**Cause.** Each `move` or `cancel` had the leader check every host and make a new plan. `LogSpeed` then took the leader's own slow turns for a slow log, and no guest was allowed to stop.

**Fix and cost.** See [commands-in-place](../commands-in-place.md).

**Test.** `CommandCostTest` and `OwnWorkTest`. `bench/operators` times it.
