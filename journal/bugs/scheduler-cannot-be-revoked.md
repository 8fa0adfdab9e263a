# A scheduler's certificate could not be revoked

**Found by** a model-run review of the manual, which admitted it. `waves revoke scheduler:s2` was refused. A replaced
scheduler's key went on opening the Raft port, the agents and the API's reads for 825 days, unless every certificate was
made anew.

**Cause.** Nothing but the API and the agents' port asked for the list, and agents were told only of other agents.

**Fix.** The log takes the command in format 3. Every handshake refuses a scheduler that is known to be revoked, in both
directions. The Raft port also checks each message, and agents close open connections, since TLS sessions are resumed
with no new check. The leader refuses to revoke a member: a revoked majority could never commit the command that mends
it.

**Test.** `ReplicasIT.aReplacedSchedulerCanBeRevoked`,
`ReplicatedLogIT.aRevokedSchedulerLosesTheRaftPortEvenOnAnOpenConnection`, `AgentTest.hangsUpOnASchedulerThatIsRevoked`
and `CredentialsTest.noHandshakeSucceedsWithASchedulerThatIsKnownToBeRevoked`.

**Cost.** One map lookup for each Raft message. Commands hold no list, and agents hold it only in memory, so the old
entry must also leave the cluster files.
