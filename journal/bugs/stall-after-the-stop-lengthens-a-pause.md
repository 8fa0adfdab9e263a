# Pauses pass their limit with no fault

**Open in part. Found by** model-run nights in labs, and a reading of their journals. A cold source gave up at 220 ms and took
100 more to resume. Disks that were quick in bursts let guests stop, and then held them for up to 1.1 s.

**Cause.** Too little of the limit was kept for a late resume, and the gate forgot a stall within seconds. On a log that was
usually slow, the time to give up and the commit could add up to 120% of the limit.

**Fix.**

- A first try keeps half of its slack and not 30%: at 300 ms a short final copy is given up after 160 ms and not 216. A VM that
  has failed gets the old time, so this costs it one copy at most.
- After three stalls at most 10 s apart, no guest stops until the log has done without for twice that gap.
- No order allows more than the limit less the present commit time and 5%.
- The manual now demands that schedulers have cores and disks of their own, which is what a small lab's shared-cores mode makes up for.
- To wait out [a spell of stalls](../stalls-in-a-switchover.md) was built, gained nothing, and was removed. That page traces ten long pauses.

**What cannot be fixed.** Once the commit is on its way, nothing may resume the guest but its outcome. A stall of a disk or a CPU
that begins then cannot be foreseen, and nor can the first three of a habit.

**What was not fixed.** A large group's abort takes as long as its commit, and [giving up early made it worse](../large-switchovers.md#on-four-cores).
A guest that is `READY` when every scheduler restarts still waits for their JVMs, over 5 s on slow machines. Fewer guests are now
caught so, since a source asks the leader first. No whole hall was run again.

**Tests.** `StopGateTest.aShortCopyIsGivenUpSoonerThanALongOne`, `StopGateNightTest.aLogThatIsQuickOnlyInBursts…`, and
`aGuestKeepsItsLimitThoughTheLogFirstStallsOnceItHasStopped`, which is expected to fail.

**Cost.** More aborts on crowded hosts. While a log keeps stalling, nothing switches over, and status gives the reason.
