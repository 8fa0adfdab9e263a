# A scheduler ran on after it had failed to write its term

**Found by** reading Ratis 3.3.0 beside the code that calls it.

**Cause.** Ratis raises its term in memory and then writes the term file. If the write fails, that one request fails. Later appends of the same term
do not write the file again, so the replica acknowledged entries in a term that a restart would forget.

**Fix.** No append, vote or snapshot is answered while the term in memory is ahead of the file, and the replica then stops and names the folder
(`LocalRaft.requireTermOnDisk`). The background check also covers a term that the replica raised itself, as a candidate or a deposed leader.

**Test.** `RecoveryIT.aReplicaThatCannotWriteItsTermStopsAndRejoinsOnceItCan`.
