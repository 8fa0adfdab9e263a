# Long flow records made rates 137 times too high

**Found by** a model-run test of the files and imports. Four hours of 30-minute records were "averaged over 1m45s".

**Cause.** Starts and ends were loose stamps, so the time inside a record read as a gap.

**Fix.** `CoveredTime` joins the records' spans. A plain union would be wrong the other way: one flow that began half an
hour before a five-minute capture would thin every rate sixfold. So a stretch runs from its first record's end, less the
median length of a record, to its last end.

**Test.** `ImportCommandTest.longRecordsCoverTheTimeInsideThem`, and `aFlowThatBeganBeforeTheCaptureDoesNotLengthenIt`
for the other side.

**Cost.** None.
