# A talkative pair was said to fit, and never moved

**Found by** a model-run test of the planner. Either crossing alone would have filled the link, so the night began
neither.

**Cause.** In the rehearsal both ended at one instant, so no time passed with the link full. It lacked the night's test
of each unit.

**Fix.** The rehearsal applies that test, with the same reserve, at each switchover. The remedy names `affinity_group`,
with which such VMs cross at once.

**Test.** `PlanAndNightTest.aPairThatFillsTheLinksWhicheverCrossesFirstDoesNotFit`.

**Cost.** None. The pair still does not move unless it is declared.
