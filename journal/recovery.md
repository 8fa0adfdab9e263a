# Recovering from a lost leader, and from a restart of all schedulers

## The problem

In the brief's hall on 13 machines, with 990 agents and five 2-core schedulers under commands and reads, no guest landed for 7 to 32 s after the leader was killed,
and for 15 to 39 s after all schedulers restarted. A guest that a power loss had caught stopped ran 11 to 13 s after the restart, where the audit allows 5.

The schedulers' logs of two such runs gave the steps. Both restarts kept their high-water marks, so neither began an era. Times are from the kill or the restart.

| step | kill, 039c8988 | kill, 37b55c4c | restart, 039c8988 | restart, 37b55c4c |
| --- | ---: | ---: | ---: | ---: |
| a new leader leads, s | 0.4 | 0.7 | 3.0 | 4.4 |
| its first lease, s | 3 | 4 | 5 | 9 |
| every agent has reached it, s | at once | at once | 18 | not timed |
| the first guest lands, s | 31.6 | 27.3 | 21 | 14.7 |

So elections were never the trouble. The new leader was short of CPU, its turns took hundreds of milliseconds, and the stop gate stayed shut for as long as they did.

## What was changed

`bench/ten-times --recovery 9000` repeats it on one machine, with 1,000 agents whose guests are arithmetic. The runs below had `SHRINK=20`, on five cores of a busy machine.
One core for a scheduler stands for the two of those machines, which also carried tunnels and lost up to half of their time to other tenants.

| change | what it gained by itself |
| --- | --- |
| **The compiler has the usual priority.** At nice 12 it got no CPU from a busy leader. For over 10 s, more than half of the decision thread's samples were in the interpreter, which kept the leader busy. | One scheduler on one core, first landing after a power loss: 28.8, 26.4 and 27.2 s before; 14.1 and 18.1 s after. |
| **An agent joins a new era at once, over its open connections.** It used to linger for 2 s, which only an agent that has lost its hypervisor needs, and then dial every scheduler again. The joins of hosts with attempts pass those of idle ones. | Six real agents, all schedulers rebooted as a guest stops: it ran 5.2, 5.3 and 5.7 s after the restart before; 2.1 to 3.1 s in five cases after. With 1,000 agents and the next row: 30.0 and 32.5 s before, on five shared cores; 8.9 s in the one case after, with two cores each of three. |
| **A scheduler remembers which certificates it has verified** (`VerifiedChains`). | The JDK's check of the signature was 85% of the samples of a handshake, which took 3.5 ms under the first compiler, and 4 ms on the 13 machines. |
| **A follower of 100 agents or more rehearses leading,** by simulating a hall of 300 VMs once (`StandbyWarmUp`). | Not timed alone. With the first row and the next, on one core, the first landing came 3 s after a kill, against 5.4 and 6.4 s. The decision thread's samples in the first 10 s fell from about 160 to 90. |
| **A long turn counts towards the end of the old leases** if another thread saw the clock run meanwhile (`ClockWitness`). Every turn of over 0.15 s used to pass for a leap of the clock. | From the logs above: 1.3 to 3 s of the wait for the first lease. |
| **A scheduler with over five cores takes agents in while it loads its snapshot.** | Not timed alone. At a million VMs, 17 s of a follower's restart had gone by before it took any. |
| **The signer of agents' certificates is made when it is first used.** | About 0.1 s of a start of 1.2 s, which is within the noise. |

## On the 13 machines again

One run, with all but the last row above, and the other changes of that day, among them cheaper commands and a gate that leaves the leader's chores out.

| | before | after | aim |
| --- | ---: | ---: | ---: |
| no landing after the leader is killed, s | 27.3, 31.6 | **4.1** | 3 |
| no landing after a power loss that begins an era, from the restart, s | 39 | **21.7** | 10 |

With no fault, that run had gaps of up to 6.7 s, since large groups copy for that long. The power loss caught no guest stopped. Its steps, from the restart:

| step | s |
| --- | ---: |
| the first scheduler has started; the last | 2.0; 3.3 |
| a leader leads | 4.4 |
| the first agents have joined; the last | 5; 17 |
| the last listing is in the log | 21 |
| the first lease; the first landing | 21; 21.7 |

## A million VMs

`PHASE_S=16 bench/ten-times --region`, with 18,000 agents and `ulimit -n 20000`, on 32 idle cores. The runs of 549fd35c were not in turn with the others, which were made on another such machine.

| three runs each | 7eb84657 | b41f9d86 | 549fd35c |
| --- | --- | --- | --- |
| runs that ended | 3 | 1 | 3, in 405 to 444 s |
| `status`, p99 of the worse phase, ms | 160, 435, 804 | 45,654, 1,219, 714 | 327, 233, 291 |
| the decision thread's longest turn, s | 8.3, 7.5, 8.3 | 1.4, 0.9, 1.3 | 1.4, 1.1, 1.0 |
| link time lost to a leader that is frozen for 5 s, s | 8.9, 6.0, 12.0 | 8.7, 18.4, 5.4 | 6.6, 3.3, 3.1 |
| link time lost to a killed leader, s | 2.2, 2.3, 2.8 | 6.1 | 1.6, 1.3, 1.2 |
| a follower restarts, s | 15 to 26 | 26 to 63 | **28.5 to 29.6** |
| longest downtime while followers restart, ms | | | **1,356, 537, 468** |
| longest downtime while 5,000 agents come back, ms | | | 158, **721, 301** |
| longest downtime while an empty disk fills, ms | | | **1,030**, 207, 196 |

No leader stepped down, and no log spoke of a shortage of descriptors. The bold figures were not traced.
The downtimes come while thousands of agents shake hands. The agents share six processes here, so the benchmark may cause them, and so may taking agents in during a start.
All agents also share one address, so its limit on callers without a certificate turned thousands of dials away, which may lengthen a restart.

## Options that lost

| option | why not |
| --- | --- |
| Compile after fewer calls (`CompileThresholdScaling`) | With the compiler still at nice 12, a tenth of the calls made it worse: 37.0 and 39.5 s. At the usual priority, 0.3 gave 14.9 and 18.1 s, 0.1 gave 13.9 to 17.7 s, and 0.03 gave 19.2 s. None beat the priority alone. |
| Have BoringSSL check the chain | Netty's binding always hands the chain to Java. |
| Trust an agent by its key in the log | A revoked agent has that key too, and could sign itself a later certificate. |
| Let an idle agent keep its incarnation across an era | It would save 990 entries. But a restored log uses incarnation numbers again, and the joins were about a tenth of the decision thread's work. |
| Count the wait for old leases from the last entry of the old term | It would save the 0.4 s of an election, but needs followers to watch their clocks, and a new rule in the model. Not built. |

## What it costs

- The compiler was given its low priority after [one long pause](handshakes.md#a-lower-priority-after-all) just after a restart. The stop gate is now the only guard against that.
- A follower's rehearsal takes a few seconds of CPU once after each start, spread over three times as long, at low priority. It does not help when all schedulers restart.
- A scheduler keeps 32 bytes on disk for each certificate that it has seen. The first handshake with each agent costs as much as before.
- Between two incarnations a host stays connected, for 2 s at most.

## Wrong guesses

- That the joins themselves were dear. The turns that held them were slow because the code was interpreted.
- That a low priority for the compiler was harmless, since a busy process would get to it in the end. It is busy because it has not.

## What stands in the way of the aims

- **After a power loss** no scheduler can prove its disk, so the election waits for the slowest of all five to start. That took 2 to 6.5 s on the 13 machines.
  An era then ends every open attempt, so the first landing needs the joins of both hosts, a plan (2 s of one core) and a whole copy.
- **A restarted leader is short of CPU for 12 s more.** It compiles its code while it shakes hands with 990 agents and logs two entries for each, and over half of that time goes to turns of over 0.1 s.
  The first plan has a low priority, so it probably ends only after them. Logging many joins, or many listings, in one entry would cut that work most. It needs a new kind of entry, and was not built.
- **After a kill** the wait for old leases is 1.67 s, and the election 0.4 s. The aim of 3 s leaves under a second for the moves in flight to catch up.
  Nothing new is admitted until the first plan is made.
