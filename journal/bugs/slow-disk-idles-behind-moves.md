# A night with a slow disk or store ended later than its plan allowed

**Found by** model-drawn small sites, of which 3 in 16 ended 10% to 25% after their plans, and past their doubt.

**Cause.** The plan has a slow disk work from the start. In the night it idles while moves fill its way.

**Fix.** The doubt covers the busiest disk's time after all the moves'. Serving such seeds first would end sooner, and was not tried.

**Test.** `SeedsFollowThePlanTest.aSlowStoreThatIdlesBehindMovesIsWithinThePlansDoubt`.

**Cost.** An unprepared hall with a tight deadline may not fit, though it would have ended in time.
