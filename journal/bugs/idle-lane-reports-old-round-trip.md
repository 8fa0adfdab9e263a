# A lane that had rested reported its old round trip as fresh

**Found by** a model-run reading of the code.

**Cause.** A round trip is the least of the last two spans, however long ago the earlier one was. A lane that was opened
ahead of its move thus brought back the figure of a path that had since grown longer. The leader takes the least of all
lanes, so allowances and pauses were sized for the old path for seconds after each such start.

**Fix.** After a rest of 4 s, a lane measures afresh.

**Test.** `RoundTripTest.aLaneThatHasRestedDoesNotPassOffItsOldFigureAsFresh`.

**Cost.** None.
