# The move back of a drain's move passed a closed window

Found by a model-run test of drains. The guest was stopped long after its `not_after`.

**Cause.** The window counted from an evacuation that nobody had asked for, and so never closed.

**Fix.** The request keeps the time from which the drain's windows counted.

**Test.** `MovesBackTest.itsWindowCountsFromTheDrainAndAShortOneOpens`.
