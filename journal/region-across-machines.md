# A region on separate machines

## The question

On one 32-core machine, reads stalled for up to 1.8 s, and a leader that was frozen for 5 s cost 7 s of link time
([region-overload](region-overload.md)). There the 18,000 agents share the schedulers' cores and kernel. Are those two the
schedulers' own, or the benchmark's?

The smallest layout that tells has a machine for each scheduler, enough others for the agents' six processes, and one that measures.

Each scheduler had a virtual machine with 8 cores, the agents three more, and the measuring one 4 cores. They were 2 ms apart, through tunnels that use
their cores. They share processors with other work, which took up to 60% of a machine's time ("steal" in `top`). That brought a noise of its own.

**The stall of reads in a burst was the leader's own.** The freeze is only half answered: with no agent on the schedulers' cores it cost far more, not less.
But the same machine took over each time, and lost 12% to 46% of its time to steal in runs 1 and 3. So a new leader that is short of processor time may be the cause on one machine too.

## The runs

Run 0 is ff27627f with a profiler. Runs 1 to 3 add the three changes below, and followed each other on one set of machines. The changes were not timed apart.

| | 0 | 1 | 2 | 3 |
| --- | --- | --- | --- | --- |
| `status` at p99, in the phase with the burst of 500 VMs, ms | 2,781 | 419 | 167 | 233 |
| in the other phase | 153 | 625 | 1,509 | 261 |
| the phase with the burst | first | second | second | second |
| `status`; `why`: medians of the second phase, ms | 63; 31 | 37; 15 | 40; 18 | 38; 17 |
| the loop busy, and the leader's cores, in that phase | 66%; 2.7 | 53%; 1.6 | 52%; 1.9 | 44%; 1.5 |
| the loop's longest turn, s | 5.6 | 3.6 | 4.6 | 4.3 |
| 5,000 agents come back, s | 7.0 | 5.8 | **92.8** | 6.6 |
| longest pause: in the two phases; among surveys, ms | 59; 156 | 54; 102 | 95; 232 | 43; 131 |
| as agents come back; as followers restart | 240 | 254; **1,132** | **13,214**, both at once | **511**; **2,124** |
| the followers restart, s | **one exited** | 18.5; 26.4 | untimed | 28.8; 20.9 |
| link time lost: frozen; killed, s | | **22.6**; 2.3 | untimed; 2.4 | **over 43**; untimed |
| commands lost | | 0 of 279 | 0 of 280 | 0 of 282 |
| the worst machine's mean steal | | 11% | 33% | 18% |

The machines apply faults by a timetable, so a slow recovery runs into the next fault, which the benchmark marks as LATE. Such figures are given as untimed.
In run 2 one machine of agents lost half of its time throughout the faults. The freeze was measured 4.7 s late, and its figure of -25.75 s means nothing; the links
were short of full for about 30 s. In run 3 the links stood idle from the freeze until the timetable killed the new leader.

## What was found

| seen | cause | change |
| --- | --- | --- |
| Reads stalled in a burst of churn | Each VM that came or went had every attempt's room and rules judged again: 155 of the loop's 1,006 samples in that phase | `ChurnReach` first asks whether any attempt uses a host of those VMs or their mates. With both run side by side in the tests of ledger, leader and simulation, the full check aborted nothing in the 1,718 cases that were skipped |
| An eighth of the loop checked listings all night | By reading: churn or a commit that changed a group's goals passed for a change of rules | Neither starts a sweep of all hosts. It has no test of its own |
| A restarted follower exited with "Too many open files" | Dialling agents had all 20,000 descriptors before the API listened | The acceptor keeps 1,024 back. No scheduler exited so in nine more restarts. One `accept` still failed, as a woken leader dropped 18,000 connections |
| The longest turn | In a profile at 150,000 VMs it is the first survey, which declares every VM on the loop | None |

## What is left

- **A frozen leader.** In run 1 another led after about a second, lost no agent, and still leased almost nothing for 20 s. Its machine lost 12% to 33% of its time meanwhile,
  and all agents were dialling the woken one. In run 3, 16,023 hosts still counted as silent just after the kill. No profile was taken, and the cause is not known.
- **Pauses pass their limit as agents return and followers restart.** The benchmark's 3,000 agents to a process share one thread, so a part may be its own. That was not traced.
- **Reads.** No single step leads the profile. Each read goes through the watched hosts and every lease again, and `status` through all hosts and racks. The stall of 1.5 s at the start of run 2 is unexplained.
- **Later surveys.** Half of the leader's work is `SiteCheck` on the whole inventory.
