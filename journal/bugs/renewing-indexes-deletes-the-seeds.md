# Renewing indexes deleted the seeds

**Found by** a model's reading of the manual, which advised `prepare --end` and `prepare`. That throws days of seeding away.

**Cause.** An index is stamped with the start of its preparation, and only ending that gave a new stamp.

**Fix.** `prepare --reindex` begins a new preparation without ending the old one. A plain repeat does not, since `prepare --watch` is repeated
freely, and would read every disk again. A reading that is under way starts afresh. The simulator's indexes now carry the stamp, as real ones do.

**Tests.** `ReferencesTest.indexesAreMadeAgainOnlyIfThatIsAskedFor` and `SeedingTest.theStepsThatRenewIndexesKeepTheSeeds`.

**Cost.** One more field of a command.
