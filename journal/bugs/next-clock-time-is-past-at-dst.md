# In the hour that repeats in autumn, `--start 02:30` was in the past

**Found by** a model-run test of the command line. At 02:10 winter time it meant 02:30 summer time, so the night began
at once.

**Cause.** `When` compared local times, and then took the earlier offset.

**Fix.** It takes the first instant after now at which the clock shows that time.

**Test.** `WhenTest.inTheHourThatRepeatsATimeIsItsNextPass`.

**Cost.** None.
