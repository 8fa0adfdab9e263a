# A region's leader under a flood of events

## The problem

In [the first whole run](region.md) the links were 59% to 85% leased, and not full 80 s after the leader was frozen.

## The runs

Each column is one run of `PHASE_S=16 bench/ten-times --region` on a fresh 32-core machine, so small differences mean nothing.
A is 13d58f09, which has the admission window's floor of 4afdb7ad. B adds changes 1 to 4 below, and C adds 5 to 7.
No change was timed by itself. A and B also logged their collections.

| | A | B | C |
| --- | --- | --- | --- |
| idle: cores of the leader; a follower | 0.66; 0.53 | 0.47; 0.41 | 0.65; 0.55 |
| first survey: acknowledged; then checked, s | 23.9; 35.2 | 18.3; 33.3 | 21.0; 33.4 |
| `evacuate`: acknowledged; then full links, s | 17.0; 1.15 | 15.4; 1.00 | 9.1; 0.92 |
| leased: at the start; in the night, % | 96.5; 94.6 | 97.7; 98.4 | 97.2; 95.4 |
| VMs that came or went a second, in those phases | 46; 19 | 18; 48 | 18; 47 |
| `status` at the start: median; p99, ms | 187; 738 | 64; 224 | 64; 276 |
| `status` in the night | 78; 247 | 60; **1,484** | 66; **1,840** |
| `why` at the start | 43; 269 | 28; 183 | 27; 205 |
| `why` in the night | 26; 181 | 22; **1,351** | 18; **1,670** |
| the leader's cores: at the start; in the night | 4.13; 2.80 | 3.63; 2.13 | 4.37; 2.42 |
| a follower's | 0.86; 0.76 | 0.68; 0.68 | 0.76; 0.81 |
| GiB of the leader; a follower | 7.7; 3.6 | 7.6; 3.7 | 7.4; 3.7 |
| the loop: busy in the night; longest turn | 69%; 6.7 s | 65%; 5.3 s | 68%; 5.4 s |
| the live page's data, s | 0.74 | 0.53 | 0.72 |
| urgent drains: median; worst, ms | 220; 389 | 215; 399 | 228; 320 |
| later surveys: median; worst, s | 5.6; 5.9 | 6.6; 7.3 | 6.5; 6.5 |
| 5,000 agents come back | **no answer from the leader for 120 s**, which ended the run | 52 s; links idle for a minute | 6.1 s |
| the followers restart, s | | 17.6; 17.5 | 31.8; 19.4 |
| link time lost: leader frozen for 5 s | | 34.6 s | 7.1 s |
| leader killed | | 8.4 s | 1.9 s |
| leased before those two faults, % | | 86; 95 | 98; 92 |
| an empty disk, until it has all agents | | 85 s | 61 s |
| longest pause, ms: start; night; surveys | 87; 42; 87 | 89; none; 157 | 43; 40; 133 |
| as agents come back; followers restart; an empty disk fills | | none; 99; **506** | 43; **361**; 58 |
| commands lost | | 0 of 230 | 0 of 222 |
| connections lost, by scheduler | 13,104; 5,439; 5,335 | 24,908; 46,447; 5,000 | 23,105; 7,786; 5,215 |
| the busiest collector: all pauses; the longest | 24 s; 157 ms | 37 s; 179 ms | |

The benchmark itself cuts 5,000 connections of each scheduler, and the freeze up to 18,000 of one.

Two smaller runs had A's code, on three crowded cores. At 100,000 VMs a frozen leader cost 7.7 s and a killed one 1.4. At 250,000 VMs and
4,500 agents the first survey was still unchecked when the run was ended, after four minutes.

## The changes

1. **Agents wait for the loop without polling.** With its queue full, each connection's thread woke ten times a second and took the queue's
   lock. In the stuck run of 250,000, 642 of those threads' 1,048 samples were there. Agents also have their own room now, so the log
   does not wait in line with all of them.
2. **Flow samples are worked out off the loop.** An empty main plan never read them, so the loop paid: 65 of its 1,316 samples in that run.
3. **The clock is watched at each event.** A gap of over 0.15 s between rounds passed for a leap, and did not count towards the end of
   the old leases. A leap that long is still never counted.
4. **`status` counts queued VMs at once, and `why` reads no other host's listing.** From reading alone.
5. **A poller reads between its writes, and has 1,024 connections, not 8,192.** In B two schedulers lost some 20,000 connections beyond those
   that the faults explain, and the third none. That their pollers had stalled while they led is an inference.
6. **A backlog of events gets as long as the last round took,** up to 50 ms, and not 128 events. A round may come that much later.
7. **At most 2,000 guests a second get their first samples while moves are under way,** not 6,000. A new leader of 90,000 so needs 45 s
   to go round them, not 15.

Changes 5 and 7 have no test of their own.

## Wrong guesses

- That change 1 was the whole of the collapse. With it the leader recovered, but only after a minute.
- That the flow samples made the loop's longest turn. It is still over 5 s.
- That change 4 would shorten the tail of reads. The medians fell a little.

## What is left

[Later runs](region-across-machines.md) take up the first two.

- After the freeze, C's links were back within 3 s, and then fell idle for 4 s more. By then the old leader had woken, and its agents were
  dialling it. The agents share six processes and the schedulers' cores, so the benchmark may cause that.
- Reads stalled for over a second in the night of B and of C, and in neither phase of A. The cause is unknown, and changes 1 to 4 are not ruled
  out. The burst of 500 VMs fell into that phase in both, and into the earlier one in A.
- `FitCheck` reads every VM and listing on the loop after each drain, join and failover. The benchmark's agents never call for it.
- Checking the agents' certificates was 95% of the Java samples of the handshakes in the stuck run.

## A tenth of a region on four cores

One run had 100,000 VMs, 1,800 agents and a hall of 18,000, with the flight recorder on.

| | |
| --- | --- |
| link time lost: leader frozen for 5 s; killed | 5.5 s; 1.1 s |
| 127 agents come back; followers restart | 3.1 s; 27 and 32 s |
| the longest pause | 213 ms |
| the loop: busy; its longest turn | 73%; 3.95 s |
| `status` at p99; the slowest of 14 urgent drains | 3.1 s; 12.1 s |
| commands lost | 0 of 157 |

So the long turns and the stalls of reads show at this size. The idle links after a freeze and the long pauses do not. Of the loop's 9,577 samples, 33% were in steering, 23% in comparing
listings with the ledger, and 18% in applying entries. A quarter of the steering was `Backlogs.near`, which reads every VM of a side plan's hosts. The planning threads took as much again as the loop.
No one step is large enough that mending it would end the stalls.

## A host has its own inbox

D is a13b9110, and E adds [the inboxes](bugs/returning-agents-swamp-the-leader.md). Each is one run of the whole region on 24 cores that other tests
shared, at loads of 60 to 160, with the flight recorder on. So only large differences mean anything.

| | D | E |
| --- | --- | --- |
| first survey: acknowledged; then checked, s | 30; 102 | 28; 60 |
| `evacuate`: then until the links are full, s | 16.5 | 16.6 |
| `status` at the start: median; p99, ms | 1,041; 1,814 | **2,536; 4,587** |
| `status` in the night | 154; 733 | 51; 126 |
| 5,000 agents come back | **not in 600 s**, which ended the run | 22 s; links idle for about 20 |
| longest pause as they return and followers restart, ms | | 130 |
| link time lost: leader frozen for 5 s; killed | | **32 s**, by [a replay](bugs/region-is-slow-after-a-frozen-leader.md); 4.5 s |
| an empty disk, until it has all agents | | 143 s |
| the leader's GiB | 9.3 | 9.3 |
| commands lost | | 0 of 195 |

The first design was a second, smaller room for idle hosts. It was written and never timed: D's profile showed that the agents' threads, waking one by one for
a shared room, could not keep the loop fed, and a smaller room would not mend that. An inbox costs up to 16 KiB of messages and one more for each host.

The idle links as the agents returned, and the slow reads at the start, were not traced. The agents' handshakes share six processes and the schedulers' cores.
