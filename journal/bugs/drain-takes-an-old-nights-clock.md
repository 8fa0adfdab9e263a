# A pending `move --back` gave a drain the clock of a finished night

Found by a model-run test of the core. A guest with a `not_before` of 30 s was stopped 2 s after its drain.

**Cause.** Any VM that was due counted as a VM of the night.

**Fix.** Only those count that `drain --end evacuation` would cancel.

**Test.** `RankedRequestsTest.aMoveBackGivesNoDrainTheClockOfAFinishedNight`.

**Cost.** A new drain may look at every VM once, while any is due.
