# A command costs what it changes

## The problem

On 13 machines, about one `move` or `cancel` a second saturated a 2-core leader of 9,000 VMs and 990 hosts. No guest landed for up to 26 s, and status blamed the disks.

`bench/operators` shows the same load on one machine. It gives the leader two cores of its own, and has calm and busy phases take turns. A busy phase has 2 commands and 5 status reads a second.
At 039c8988, with `SITE` set to `kestrel`, the leader used 0.42 cores when calm and 1.62 when busy. In 20 s of the busy phase:

| thread | CPU, s | on what |
| --- | ---: | --- |
| planning | 9.4 | an `Amendment` for each command, and a new queue of all its units |
| the decision thread | 8.9 | 49% comparing every host's listing with the ledger; 16% adopting plans and counting the queue again; 7% reads |
| the collector | 6.1 | 100 pauses, 2.3 s in all, the longest 176 ms. A plan outlives a young collection, so each was copied |
| connections, the API and the log | 5.7 | |

A recording of the leader on the 13 machines had the same shares. The limit is the calm leader, plus one log entry and one row for each command, plus the reads.

## The options

| option | verdict |
| --- | --- |
| **Check only the hosts of the VMs that the command names** | Kept. No check of a listing reads a goal. Hosts with shut-off VMs are still checked if the command has changed a drain, since a drain may leave such VMs. A pause, a schedule, a budget or a cordon checks no other host. |
| Let plans rest for a multiple of their cost, and so batch the commands | Kept only for the commands that do need a plan. Alone, it would delay `move --first` by seconds, and still have the collector copy a plan every few seconds. |
| Use the side plans of very large clusters from 1,000 VMs on | Not built. A side plan gives up on a VM that talks to others, and calls for the main plan at once. Nearly every VM of `kestrel` talks. So very large clusters had the same cost. |
| **Change the queue in place** (`Redirections`) | Kept. An amendment kept every other unit's place and hosts anyway, and put the changed unit first. |
| Run the planning threads under `SCHED_IDLE` | Not built. Beside two busy threads on two cores, a chain of eight wake-ups took 1.9 ms at the median at nice 10, which they have already, and 2.1 ms under `SCHED_IDLE`. Plans delayed commits through the collector. |

The queue follows a cancel, a `move` of a VM that the plan still has, and `move --first`. It does not follow a unit that has a window, is staged or split, or waits for others, since other units' turns rest on those.
The dispatcher learns by how much the command raised the ledger's revisions, and adds that to the revisions that its plan knows. So any other change still shows, and still brings a plan.
A plan that was begun before the command has the command applied to it again when it arrives.

**What it costs.** A cancelled VM keeps its room at its planned destination, and stays in the forecast, until the next count or plan. So a plan follows once 2% of the VMs have been named, or after a minute, or after 5 s if some VM has no destination.
A command that does need a plan, such as `move --back`, may wait up to 5 s behind the last one.

## The result

The two changes were made together, and the profile tells their gains apart. These are single runs on the same four cores of a shared machine.

| 20 s of a busy phase | 039c8988 | e75639e4 | by |
| --- | ---: | ---: | --- |
| the decision thread's samples in checking listings | 802 | 24 | checking only the named hosts |
| its samples in steering | 498 | 227 | the queue in place |
| planning threads, CPU s | 9.4 | 0.45 | the same |
| the collector's pauses, s | 2.3 | 0.22 | the same |
| the leader's cores; when calm | 1.62; 0.42 | 0.58; 0.37 | both |

[The manual](../docs/performance.md#operators-commands-on-a-small-leader) has three runs of each on an idle machine, where the busy leader fell from 1.08-1.20 cores to 0.61-0.65. That machine's two cores were never saturated, so it shows no stall in either build.
On the 13 machines the links then carried 90% of their budgets with commands and without. They had carried 70 to 80% with them.

**The longest time without a landing is a poor measure.** With no command and no read, `kestrel` at `--shrink 20` goes 5 to 8 s without one, while the links are 99% full, because a large group lands all at once.
The rate of landings in 20 s swings between 2 and 6 a second for the same reason. The share of the budgets that is leased shows a stalled evacuation without that noise.

## The leader's own work, and the log's speed

`LogSpeed` timed a proof from the start of the round that submitted it, until the decision thread applied it. So a slow steering in the same round, or a read that the committed entry waited behind, passed for a slow disk.

| option | verdict |
| --- | --- |
| Time only the log, from submission to commit | Not built. A stopped guest also waits for the decision thread, so a thread that is swamped by reports must still shut the gate. |
| Subtract all the chores that ran while the entry was on its way | Not built. A chore that runs beside a slow disk would hide it. |
| **Time from the real submission, and leave out only the slow chores that the committed entry waited behind** | Kept. Those are the chores that the leader keeps out of pauses. What is left of the wait tells whom to blame. |

With 55% of the leader's cores taken away in slices of up to 30 ms, the 90th percentile of a commit in ten spans of 5 s fell from 60-332 ms to 50-209 ms.

**That does not cure a new leader that is short of cores.** In two such runs no guest landed for 12 and 19 s after a failover, the first without this change and the second with it. The machine was crowded, so the two cannot be compared.
On the 13 machines it was 27 s, on a node that had 12 to 45% of its time stolen and none idle. Until a switchover has gone well, the gate wants every recent commit within 30 ms of the quickest, and it takes a slower log as usual only after 16 to 24 s.
Those commits really were slow, and [that rule](turns.md#what-else-was-tried-for-the-demo) is what keeps first pauses within their limit, so it was left alone.

## Tests

`CommandCostTest` counts the plans and the checks that commands cause. It also gives seeded commands, among plans and among moves, and checks that exactly the VMs that are due move, in the order of their priority. `OwnWorkTest` has the timing.
With the threshold of 1,000 VMs set to 0, `bench/faults` ran for 150 s on four cores. One trial failed, and it fails in the same way with the threshold in place.
