# A finished move back fetched a guest again

Found by a model-run test of requests and later files. The guest was later moved cold, and was at once sent back into a
rack that had been called safe.

**Cause.** A request that is met stays, and held for a guest that was found elsewhere.

**Fix.** A move back that was finished ends when the VM turns up outside the hall.

**Test.** `StandingRequestsTest.aMoveBackThatIsOverDoesNotFetchAGuestThatIsLaterMovedCold`.

**Cost.** It is a rule of log format 3.
