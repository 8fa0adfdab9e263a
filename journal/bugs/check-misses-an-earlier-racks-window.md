# The check before `evacuate` missed that an earlier rack's window had closed

**Found by** reading the code. `evacuate --rack OTHER --start` said that the hall fitted, and a VM of the earlier rack
was then blocked.

**Cause.** The log keeps the windows in seconds of earlier racks on their own clock. `Preview` restarted them all.

**Fix.** It follows the log's rule, and a VM's `terms` give the clock that it already has.

**Test.** `PlanAndNightTest.theCheckOfALaterRackKnowsThatAnEarlierOnesWindowHasClosed`.

**Cost.** The API has one more field, `windows_from_epoch_ms`.
