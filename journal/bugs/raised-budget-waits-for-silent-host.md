# A budget that was raised again still waited for a silent destination

**Found by** `bench/faults`: after a small budget was reset, neither that command nor any later survey was acknowledged.

**Cause.** A small budget orders destinations to reset their connections. The order stood after the budget had gone up.

**Fix.** It is dropped for a link whose budget is no longer small.

**Test.** `LinkLimitsTest.aBudgetThatIsRaisedAgainWaitsForNoSilentDestination`.

**Cost.** None.
