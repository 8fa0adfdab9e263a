# Commands and restarted agents trusted a revoked scheduler

**Found by** reading: the manual told operators to take it out of every cluster file for this reason.

**Cause.** An agent held the revocations only in memory, and a command held none.

**Fix.** Both keep the revoked schedulers beside their own certificate, and `Credentials.load` reads them. An agent learns them with the members, and a command from a
header of every answer. A route of its own was rejected, since it would cost each command a second request.

**Tests.** `CredentialsTest.aRevokedSchedulerStaysShutOutOfItsPeersNextProcess`, and `ReplicasIT.aReplacedSchedulerCanBeRevoked`.

**What is left.** Nobody can refuse a certificate before some scheduler has told them of its revocation. So a machine that has heard none since, or that cannot write
its credentials folder, still trusts it. Asking a majority before every command would not help, since the members too are known only from
the same old file. For the same reason a scheduler that is cut off still describes itself to a revoked user: refusing everybody then would
leave an outage with no diagnosis. `ReplicasIT.aSchedulerThatMissedARevocationTellsItsUserNothing` is expected to fail.

**Cost.** One small file for each agent and user, and only once a scheduler has been revoked.
