# A move back after scheduling still turned a late night green

**Found by** a model-run test of [the earlier fix](scheduling-the-return-turns-a-late-night-green.md). After `schedule --start`, a `move --back` gave the finished night the return's times.

**Cause.** The night's own times were dropped once any VM was due.

**Fix.** A VM that is asked the other way does not count.

**Test.** `NextEvacuationTest.theTimesThatAreSetForTheNext…`.

**Cost.** None.
