# One flipped bit in an older log file hung the cluster

**Found by** a model-run test of the log. The damaged scheduler started, called itself ready, applied nothing, and won
the next election.

**Cause.** Ratis deletes a file of which it can read no entry, and then waits for those entries for ever.

**Fix.** A scheduler whose log does not begin by the end of its snapshot refuses to start, as the manual says. That
covers a lost snapshot too. For causes yet unknown, one that applies nothing for 60 s while entries are committed exits
(`Stall`).

**Test.** `QuietFaultsIT.aReplicaThatHasLostAnOlderLogFileDoesNotStart`; `StallTest`.

**Cost.** None.
