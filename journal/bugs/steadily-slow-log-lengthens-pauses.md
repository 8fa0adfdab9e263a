# A log that is slow all the time lengthens pauses past their limit

**Found by** an evacuation of 48 stand-in guests on real processes, in which every sync of all three schedulers was delayed for a minute. The pause limit was 300 ms.

**How it showed.** With syncs of 110 ms, 15 of 49 pauses passed the limit in one run and 16 of 48 in another. The longest was 370 ms. With 80 ms, none did in one run and one in another, and with no fault none did.
The machine was crowded in all of these runs, which may account for part of it. No guest was harmed.

**Cause.** A commit that arrives during a sync waits for that one and for its own, and sometimes for a third. A first fix stopped guests only in a lull of the log, which left one pause in ten past the limit.
That lull held back only proofs, and was taken only on a log that could be shown to be steady.

**Fix.** A lull holds back every other entry, and is taken on any log whose syncs are that slow. No pause of 67 then passed 174 ms. [The decision](../steadily-slow-log.md#holding-back-every-entry) has the figures and the cost.

**Tests.** `StopGateNightTest.guestsGoOnLandingWithinTheirLimitsWhenEverySyncTurnsSlow` and `aCommandInThePauseWaitsForTheCommitWhenEverySyncIsSlow`, and `SteadyLogTest`.
