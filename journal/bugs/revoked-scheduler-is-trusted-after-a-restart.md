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

**Weighed again, and not built.** Short-lived certificates for schedulers would bound how long an uninformed machine trusts a revoked one. But something online must then renew them. If that is a scheduler's own
intermediate, the thief holds it too. If it is the operator's root key, a cluster stops whenever nobody has run `waves certs` for a few days. The self-description of a scheduler that knows no revocations
could be refused in one line, in `Gate.admit`. It is what `waves replicas` shows when no majority can form, and a revoked user's request is then the same as an honest one's. It holds the members and their addresses, which that user's cluster file has, and the replica's state.

**That one line was then tried.** With it the expected failure passes. But it covers only a scheduler that has reached no majority since it started, and not one that was cut off while it ran.
And it takes away all that `waves replicas` says in such an outage, which the runbook's table for a cluster with no leader goes by. It was not kept.
