# A guest that needs over 95% of its rate is blocked, though it could cross

**Open. Found by** generated halls ([cost model](../cost-model.md)), where such guests crossed in the end, at up to an
hour's cost.

**Why it stays.** Samples of a guest's writes are a few percent off, so they cannot tell 97% from 101%, where it never
converges. At 97% it resends its hot set some thirty times. It is blocked with its figures and the limit to raise, and
is sampled again every ten seconds. No other margin was tried.

**Test.** `PlanAndNightTest.aGuestThatWritesNearlyAllOfItsRateIsNotBlocked`, expected to fail.
