# A long list of revocations cut every agent off

**Found by** a model-run test of the ledger. After 4,100 revocations with names of 245 characters, no agent could connect, and nothing could undo that.

**Cause.** The whole list went in one message at each connection, and again at each change. A frame may have 1 MiB. The ledger bounded the count and not the bytes.

**Fix.** `MemberNews` sends the list in pieces, and later only what is new. Agents of every release add them up. All connections share the frames, so a
thousand agents that connect at once do not take a thousand copies. From format 5 on, the names may have 2.7 MB, which any 10,000 ASCII names keep to.

**A failed run.** The first version took the difference of two `Map.copyOf` entry sets, whose `contains` is linear. At 2,200 revocations each took over half a second on busy cores.

**What that left.** An earlier release could log 10 MB of names outside ASCII. Those overflowed a connection's queue of 4 MiB, and gRPC's like limit on a replica's report.
The shared frames no longer count towards a connection's backlog, and a report may have 16 MiB.

**Tests.** `AgentLinesTest.anAgentHearsOfTheLongestListOfRevocationsAndThenOnlyOfNewOnes`, `SendersTest.theListOfRevocationsIsBoundedInBytesToo`,
`ReplicatedLogIT.aReportCarriesMoreRevocationsThanThisReleaseWouldLog`.

**Cost.** None.
