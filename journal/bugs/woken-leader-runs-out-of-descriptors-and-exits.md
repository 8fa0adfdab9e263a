# A leader that wakes from a freeze runs out of descriptors, and exits

**Fixed. Found by** a model-run test of b41f9d86 on real processes.

**Fault.** Three schedulers have 18,000 agents and `ulimit -n 20000`. The leader is frozen for 5 s. It should wake and follow.
Sometimes it exits with 1 instead: "term 8 could not be written ... raft-meta.tmp: Too many open files. Repair that disk".
The number of VMs does not matter: 20,000 were enough. It showed in 2 of 2 runs that declare 32 processors, as its script does, at the seventh freeze and at the fourth.
The control, with 3,000 agents, came through 8 freezes, though its descriptors rose from about 3,200 to as many as 6,000.
`bench/ten-times --region` did not notice the exit, and waited for that scheduler for 600 s.

**Promise.** docs/upgrading.md: `ulimit -n` need only be 1,024 above the number of agents. docs/deployment.md asks for one descriptor for each agent.
A freeze may cost time, and a scheduler stops only if it cannot write its term. Here its disk is sound.

**Cause.** `Acceptor.serve` gives a connection's place back as soon as its thread ends. But the socket is registered with a `Poller`,
and the JDK keeps its descriptor until that poller next selects. On waking, 18,000 reset connections end at once while new ones are
accepted, so the descriptors pass the 1,024 that are kept back. At that same moment Ratis writes the new term.
`TermFile.persist` remembers any failed write, and `RatisLog.tendDisk` then stops the replica. Release 7eb84657 has the same `Acceptor` but no `TermFile`.

The API's 2,048 connections and the 1,000 dials of `SignsOfLife` were not counted at all, so clients could cause the same exit.

**Fix.**

- A connection's thread ends only after its poller has selected again (`Poller.awaitDescriptors`), so a place comes free with its descriptor.
- `DescriptorBudget` is one account for agents and clients, and keeps 384 descriptors from both.
- A write of the term, of a small file beside the log or of a snapshot that finds no descriptor is repeated for 30 s (`DescriptorShortage`). If the shortage lasts, the message blames `ulimit -n` and not the disk.
- Callers that have shown no certificate hold at most half of the free places for each address, and an address whose handshakes keep failing gets 50 a second (`Strangers`).
- Every mode of `bench/ten-times` fails as soon as a scheduler exits that it has not killed.

The harness that takes a woken leader's descriptors away for 2 s ended b41f9d86 in 2 of 6 runs. The fix came through nine such freezes in one run.
With 9,000 agents and `ulimit -n 10096`, b41f9d86 had run out of descriptors in one of six freezes. The fix came through eight, and never held more than 9,228.
The script with 18,000 agents did not get them all connected on the five cores at hand.

**Cost.** A closed connection's thread lives for one more pass of its poller.

**What is left.** Ratis opens a new log segment itself, and stops if it cannot. Only a shortage from outside the process can now cause that.
A shortage is known by the C library's English message, so under another locale it is still taken for a failed write.

**Tests.** `ConnectionTest.aConnectionIsServedUntilItsDescriptorIsFree` and `silentCallersOfOneAddressLeavePlacesForAnother`, `TermFileTest.aVoteWaitsOutAShortageOfDescriptors`, `DescriptorBudgetTest` and `StrangersTest`.
