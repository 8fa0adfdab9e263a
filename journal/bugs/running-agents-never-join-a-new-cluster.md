# Running agents never joined a new cluster

**Found by** a model-run test of the operator's tools. All schedulers were started on empty disks. The agents connected,
were never counted, and a live host could be declared off.

**Cause.** An agent joins once, and nothing told it that the log was another.

**Fix.** A scheduler that serves under a leader tells its agents the cluster's identity. An agent that hears of another
starts a new incarnation.

**Test.** `AgentTest.joinsAnewWhenItsSchedulersHaveBecomeAnotherCluster`.

**Cost.** A field that older agents ignore. After all disks are restored from a backup the identity is the same, so the
agents still need a restart.
