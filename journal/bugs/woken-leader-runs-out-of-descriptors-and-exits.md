# A leader that wakes from a freeze runs out of descriptors, and exits

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built.

**Fault.** Three schedulers have 18,000 agents and `ulimit -n 20000`. The leader is frozen for 5 s. It should wake and follow.
Sometimes it exits with 1 instead: "term 8 could not be written ... raft-meta.tmp: Too many open files. Repair that disk".
The number of VMs does not matter: 20,000 were enough. It showed in 2 of 2 runs that declare 32 processors, as its script does, at the seventh freeze and at the fourth.
The control, with 3,000 agents, came through 8 freezes, though its descriptors rose from about 3,200 to as many as 6,000.
`bench/ten-times --region` does not notice the exit, and waits for that scheduler for 600 s.

**Promise.** docs/upgrading.md: `ulimit -n` need only be 1,024 above the number of agents. docs/deployment.md asks for one descriptor for each agent.
A freeze may cost time, and a scheduler stops only if it cannot write its term. Here its disk is sound.

**Cause.** `Acceptor.serve` gives a connection's place back as soon as its thread ends. But the socket is registered with a `Poller`,
and the JDK keeps its descriptor until that poller next selects. On waking, 18,000 reset connections end at once while new ones are
accepted, so the descriptors pass the 1,024 that are kept back. At that same moment Ratis writes the new term.
`TermFile.persist` remembers any failed write, and `RatisLog.tendDisk` then stops the replica. Release 7eb84657 has the same `Acceptor` but no `TermFile`.

**Right.** A place comes free only once the descriptor is closed, and the woken leader follows. `TermHistory.storeIfChanged`, a new log segment
and a snapshot also open files, and should be as exposed. `RegionBench.isWhole` should fail at once if a scheduler has ended.

**Test.** `checks/known/run large/`, which is expected to fail. It takes 14 cores, 30 GiB and 12 minutes to show, which CI cannot spare.
