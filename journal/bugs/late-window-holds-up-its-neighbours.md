# One VM's late window kept all its neighbours waiting

**Found by** a model-run test of the tools. Eight VMs waited on idle links for a neighbour's window, and the deadline
was missed, while status forecast an end in time.

**Cause.** A VM went before its neighbours if its window held fewer than four copies under their chatter, however much
time there was before it opened. Status and the plan's other forecasts left the wait out.

**Fix.** Such a VM begins sooner instead, if there is time and it can afford to wait. Where neighbours must wait, every
forecast counts that.

**Tests.** `PlanAndNightTest.neighboursDoNotWaitForALateWindowThatAnEarlierCopyCanKeep` and
`whereTheyMustWaitEveryForecastCountsThat`.

**Cost.** It resends its writes while it waits.
