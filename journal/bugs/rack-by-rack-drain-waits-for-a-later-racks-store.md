# A drain of several racks waited for a later rack's store

Found by a model-run test of the fixes for safe racks. The first rack was never called empty, so the second never had its turn.

**Cause.** The [fix for `--at-once`](at-once-hides-the-racks-store.md) took down the stores of all its racks from the start.

**Fix.** A rolling drain takes a store down only while a host of its rack is out.

**Test.** `DrainReachTest.aDrainOfRacksTakesDownOnlyTheStoresOfThoseWhoseTurnHasCome`.
