# A move back that a restore had renewed could enter a safe rack

**Found by** the random logs of `RandomLogsTest`.

**How it showed.** A restore showed that an aborted move had crossed after all, so a `move --back` that had been met was due again. Its VM could go to an empty host that no evacuation had covered, whose rack had been called safe.

**Cause.** The renewed request kept off only evacuated and closed hosts.

**Fix.** It may use only the host that the VM left.

**Cost.** If that host is full or down, the VM is blocked until a new `move --back`.

**Test.** `LateOutcomesTest.aMoveBackThatARestoreRenews…`.
