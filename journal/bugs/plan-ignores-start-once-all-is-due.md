# A plan ignored its start once the night was scheduled

**Found by** a model-run test of the operator's tools. The tenants' notice had the old day.

**Cause.** `Preview` moved the clock as a repeated `evacuate` does, which is not at all.

**Fix.** It moves it as `schedule --start` would.

**Test.** `OperatorIT.aPlanOfAScheduledNightCountsFromTheStartThatItIsGiven`.

**Cost.** None.
