# One lost packet made a hall not fit

**Found by** a model-run test of [the fix that times paths](surveyed-plan-ignores-the-round-trip.md), which had brought it in. `evacuate` refused for "a round trip of 515 ms", and went on doing so.

**Cause.** A probe stopped trying after a second, which is when TCP first resends. So the slow try was the only one, and no later plan probed again.

**Fix.** A figure is the least of three tries or more, or there is none. Each plan times a path again if no stream has, and its figure is over 2 ms.

**Test.** `ProberTest.timesTheFarEnd…`, with a slow first try. The finder's script was not run again.

**Cost.** Eight round trips for each plan of distant halls.
