# A rack's drain took down a store that names no racks

Found by a model-run test of the fixes for safe racks. The drain was blocked by every guest on that store.

**Cause.** The [fix for `--at-once`](at-once-hides-the-racks-store.md) took such a store to stand in the drained rack.

**Fix.** Only a store that names the rack goes down with it, as before.

**Test.** `DrainReachTest.aDrainOfRacksTakesDownOnlyTheStoresOfThoseWhoseTurnHasCome`.
