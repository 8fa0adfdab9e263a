# A seed whose source was silent was still called seeded

**Found by** a model-run reading of the fixes to plans. Nothing keeps such a seed fresh, and its guest may have been booted again.

**Cause.** Its row looked only at its destination. **Fix.** It waits, and names the agent, if either is silent.

**Test.** `SeedsFollowThePlanTest.aSeedWhoseSourceIsSilent…`. **Cost.** `prepare --watch` waits for that agent.
