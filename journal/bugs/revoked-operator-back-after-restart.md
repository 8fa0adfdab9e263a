# A revoked operator was let in after a restart

**Found by** a model-run test of the API. At a restarted scheduler with no leader the revoked certificate read
`/metrics` and vouched for a disk. In one run of six its `pause` committed.

**Cause.** The list of revocations began empty, and filled only as the log was applied. Nothing checked a command's
sender after the API had.

**Fix.** The list is kept on disk and passed on with the polls. Until a majority has been asked, a scheduler answers 503
to all but `/v1/replica`, which an operator needs to see what it waits for. A command carries its certificate's time of
issue, and the ledger turns it away if that is revoked, with no trace in the history.

**Test.** `ReplicasIT.aSchedulerWithNoLeaderKeepsARevokedOperatorOut`; `SendersTest`.

**Cost.** A new field in commands, under format 3. A scheduler that starts alone serves no `/metrics` and takes no
`--vouch`; the shipped alerts fire on that.
