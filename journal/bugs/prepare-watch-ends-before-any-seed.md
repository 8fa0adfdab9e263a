# `prepare --watch` ended while a source's agent was away

**Found by** a model-run test of disks.

**How it showed.** It said "No disk has to move", and exited with 0.

**Cause.** It awaited the listings of connected hosts only.

**Fix.** It awaits every host of the hall that has VMs, and a first listing counts only once it has been held against the log.

**Test.** `OperatorIT.aWatchedPreparation…`.
