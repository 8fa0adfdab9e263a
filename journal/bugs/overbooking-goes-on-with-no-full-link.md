# Overbooking went on though no link was full

**Found by** a run of the whole hall's start on 13 machines, whose leader lost a quarter of its time.

**How it showed.** The links carried 23% of their budgets, and stayed overbooked for minutes.

**Cause.** A trial compares what the full links carry with what plain leases did. With no full link it had no figure, and passed. So a leader that was short of CPU went on sending boosts.

**Fix.** Such a trial fails. That has not been run on separate machines, and it is not the whole cause of [that run's loss](../full-links.md#in-turn-with-b41f9d86).

**Test.** `OverbookingTest.plainLeasesReturnOnceNoLinkIsFull`.
