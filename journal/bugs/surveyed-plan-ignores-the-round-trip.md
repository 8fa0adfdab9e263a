# A surveyed hall fitted, and its night blocked every VM for the round trip

**Found by** a model-run test of the core, with halls 80 ms apart and a pause limit of 150 ms. With loose limits, five such nights took 29 to 56% longer than their plans.

**Cause.** Only migration streams measured a round trip, and an unknown one counted as 0.

**Fix.** A survey's probes are timed. TCP's handshake alone would not do, since a proxy answers it, as the lab's relay does. So a probe also hangs up and waits for the far agent to do so,
which older agents do too. The least of all tries counts. A leader that is asked for a plan first has four pairs of hosts time each path that it knows nothing of, so a failover loses nothing.
A plan that still has no figure names that as unchecked. A path with no budget no longer counts, as in the night.

The night and its forecast go only by streams. A probe that load had lengthened would otherwise block guests that can move.

**Tests.** `ProberTest.timesTheFarEnd…` and `TrueFitTest.aPlanCountsTheRoundTrip…`.

**Cost.** Four empty connections for each probe. A plan may wait for them, for up to 6 s if an agent is frozen. It brought in [a regression](one-lost-syn-makes-a-hall-not-fit.md).
