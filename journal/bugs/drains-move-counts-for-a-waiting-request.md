# A drain's move counts as that of a waiting `move --to` or `return`

**Open. Found by** a model-run test of the fixes to requests, on real processes. It showed in 2 of 2 runs of 1b6828a9.

**Fault 1.** `move x --to b-1 --watch` waits (budget 0). `drain --host a-3` takes x to a-4. `cancel x`. The watch prints "ended; 1 moved, 0 left" and exits with 0. x never ran on b-1.

**Fault 2.** `return --drain ra3` waits. A drain takes y from b-2 to b-1. `cancel y`. A repeat of `return --drain ra3 --watch` says "return-ra3 has brought them all back already", exits with 0, and leaves y in hall-b.

**Promise.** commands.md: `--watch` "exits with 3 if the move is called off". A repeated return "queues that drain's cancelled VMs again".

**Cause.** `RankedRequests.drains()` includes the VM's own request even while it yields to a drain, so that request's journey gets `moves > 0`. `Journeys.giveUp` then notes nothing, and `DrainReturns.ask` (`firstHost(vm, brought)`) takes the VM as brought back. Both should ask whether it reached its target.

No fix has been tried.

**Test.** `RequestOutcomesTest.aCancelledMoveSaysSoThoughADrainHasMovedItsGuest`, which is expected to fail.
