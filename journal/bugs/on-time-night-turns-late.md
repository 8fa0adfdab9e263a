# A move back made an on-time night late

**Found by** a model-run test of the command line and the API. Status said `DEADLINE MISSED` of a hall that had been
emptied in time.

**Cause.** The last switchover in any direction was held against the deadline.

**Fix.** `EvacuationProgress` judges only moves out of the hall, and after `--rack` or `--host` only those from these hosts.

**Test.** `TrueStatusTest.aMoveBackAfterTheDeadlineDoesNotMakeTheNightLate`.

**Cost.** Status reads every VM once more while only a part of the hall is asked for.
