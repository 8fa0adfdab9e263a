# A drain of a store's rack stranded a crossing group

**Found by** a model-run test of requests, on real processes.

**How it showed.** Once a staged group's first member had crossed, the rack of its new store was drained. The group could go neither way.

**Cause.** No disk goes to a store that is being taken down, and the first member could not leave without taking its disk off that store, which names no other.

**Fix.** Such a drain is refused while the split is within its limit, as a cordon or a budget is. And a member that turns back in a night leaves its disk on such a store.

**Test.** `DrainReachTest.noDrainTakesDownTheStoreThatACrossingGroupIsBoundFor`.

**Cost.** The drain waits for up to `max_split_s`. Its hosts can be drained by name meanwhile.
