# A scheduler that was cut off took a revoked operator's `--vouch`

**Found by** a model-run review of the fix for revoked users after a restart. A scheduler that had once reached a
majority judged callers by its own list for ever after. An operator who was revoked while it was cut off could vouch for
its disk.

**Cause.** `--vouch` is the one command that does not pass through the log, which checks every other sender.

**Fix.** Before a vouch, the scheduler waits for a majority to answer its polls anew, which carry their lists, and
judges the caller again. Without a majority it answers 503. That loses nothing, since a vouched disk is of no use
without one. `/v1/replica` and `/metrics` still answer by the last list: they describe only that scheduler, and closing
them would blind monitoring in just the outage that it is for.

**Test.** `ReplicasIT.aSchedulerThatHasLostTheOthersTakesNobodysWord`.

**Cost.** A vouch takes up to a second longer.
