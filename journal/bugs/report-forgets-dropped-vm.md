# Files that dropped a dead VM and its host dropped its costs

**Found by** `bench/faults`, as pauses that the log had held and then lost.

**Cause.** The ledger kept such a VM only for its rules, or for a command that named it.

**Fix.** It also keeps one that had an attempt, until the halls change.

**Test.** `TrueReportTest.aVmKeepsItsFiguresThoughFilesDropItWithItsHost`.

**Cost.** It is a rule of log format 3. The VM stays listed as gone.
