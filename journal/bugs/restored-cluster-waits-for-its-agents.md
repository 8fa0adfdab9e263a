# After a restore of every scheduler, moves waited until the agents were restarted

**Found by** a model-run test of backups.

**Cause.** The cluster keeps its identity, so running agents went on with terms, incarnations and counts of moves that the log
no longer had. They ignored its leader, or it never took their listings as current.

**Fix.** A grant says how far the log has come with that agent's moves. An agent ignores one that knows less than an earlier
one did. If it hears no other for 10 s, it starts a new incarnation, which is always safe. A deposed leader stops long before.

**Test.** `HostAgentTest.anAgentStartsOverIfItsLeaderKeepsKnowingLessThanAnEarlierOne`.

**Cost.** A field that older agents ignore; those still need a restart.
