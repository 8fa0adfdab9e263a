# A log that is slow all the time lengthens pauses past their limit

**Found by** an evacuation of 48 stand-in guests on real processes, in which every sync of all three schedulers was delayed for a minute. The pause limit was 300 ms.

**How it showed.** With syncs of 110 ms, 15 of 49 pauses passed the limit in one run and 16 of 48 in another. The longest was 370 ms. With 80 ms, none did in one run and one in another, and with no fault none did.
The machine was crowded in all of these runs, which may account for part of it. No guest was harmed.

**Likely cause.** `LogSpeed` accepts a steady log whose commits take up to 0.7 of the limit. But a commit that arrives during a sync waits for two, so a log that has lately committed in 110 ms can take 220 ms for the one that a pause holds. This was not traced.

**Open in part.** About one pause in ten still passes the limit. A guest stops only in a lull of such a log. [The decision](../steadily-slow-log.md) has the figures.

**Test.** `StopGateNightTest.guestsGoOnLandingWithinTheirLimitsWhenEverySyncTurnsSlow`.
