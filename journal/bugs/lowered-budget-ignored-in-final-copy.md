# A final copy ignored a lowered budget

**Found by** a model-run test of the links. A guest with a pause limit of 30 s kept 6.9 Gbps for 16 s on a budget of 1.

**Cause.** `Router` never took rate from a move that was switching over. Lowered limits of hosts, racks and streams were
checked only when a lease changed for another reason.

**Fix.** A link over its limit sheds other moves first, and then final copies that are over 0.5 s old. Such a copy takes
its rate back wherever some comes free. A lease that counts against any limit that is passed is granted afresh.

**Test.** `LinkLimitsTest.aLongFinalCopyKeepsToALoweredBudgetAndTakesItsRateBackAfterwards`.

**Cost.** A final copy that is slowed may run out of time. Its guest then resumes within its limit, and is copied again.
