# A later drain erased an earlier drain's report

Found by a model-run test of recorded histories. The first drain's `report.csv` lost each guest that moved again.

**Cause.** A VM had one journey for all drains.

**Fix.** `DrainJourneys` keeps one for each drain that is still on record.

**Test.** `MovesBackTest.aDrainThatWasCalledOffChangesNeitherTheWayBackNorAnEarlierReport`.

**Cost.** A journey more in the snapshot for each such drain and VM.
