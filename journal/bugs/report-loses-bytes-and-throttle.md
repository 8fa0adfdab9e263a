# The report left out an attempt whose source and leader were both lost

**Found by** a model-run test of reports against the hypervisors' records. It had 15.5 of 27.3 GiB.

**Cause.** An attempt's running totals lived only in those two processes.

**Fix.** Once a second they ride on a proof, which is logged anyway, and an abort charges at least that much. The row
says that its figures are lower bounds. The points of the burn-down were not used, since at 5 s apart they would lose a
sixth of that copy.

**Test.** `TrueStatusTest.aCopyIsChargedThoughItsSourceAndTheLeaderAreLostTogether`.

**Cost.** About 40 bytes of log a second for each move in flight, in format 3. No further commit.
