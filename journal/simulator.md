# The simulator, and what its seeds found

## How much to model

**The log.** Running a second Raft on the virtual clock would test that Raft, not ours. The model
keeps only what the schedulers may rely on, and is as unkind as that allows: a random prefix of a
deposed leader's entries commits, and it believes that it leads for seconds longer.

**Streams.** A frame at a time is about 400 events a second for each lane, which is over 10^8 for a
9,000-VM night. As fluids, streams cost nothing between changes, and that night is 15 million events,
nearly all of them the protocol's own: 1.7 million reports, 1.8 million grants, and their timers.
A pure fluid cannot break the budget by a burst, so each lane saves up what it could not send, to its
allowance, and drops it on the link at once.

**Faults.** The faults of a site cut a whole node off, and its streams with it. No such fault can
show whether leases are safe, because a source that has lost the leader has also stopped sending.
That came out while writing the variant with no wait after a failover. Partitions that part agents
from schedulers and leave the streams alone were added for it, and both budget breaches below needed
one.

## Speed

At 1c8692d a 9,000-VM night took 27 s on two cores, and a 90,000-VM night 644 s. The profile was flat.

**The cause is memory, and the compiler.** On the EPYC virtual machines used, a dependent load takes
9 ns within 256 KiB, 60 ns within 2 MiB and 190 ns within 8 MiB. A night allocates 5 GB, so whatever is
touched less than a few times a simulated second is gone from the cache. One look-up of a VM by name
cost about 0.6 µs. Besides, the optimising compiler worked for 20 s, and the code ran slowly until then.
So what paid was touching fewer objects, and compiling less.

| change | effect | commit |
| --- | --- | --- |
| Grants repeat their last order; hosts keep lists, not maps; timers move in place; less inlining, smaller headers, large pages | 35 s to 20 s on a busy machine, with the same schedule | 660e0d7, b4fe532 |
| An idle host does not list unchanged guests | about 2.7 million fewer events; 9.2 million are left | 660e0d7 |
| The queue's count trusts a ticket until something stirs it; admissions and listings use the host's own residents | the count fell from 8% of the profile to 3%, which wall time could not resolve | 6f80afe |
| A steady stream is not worked out again for a poll or a renewal; followers put proofs off | streams fell from 5.8% to 2.4% at 90,000 VMs | 9462db7 |
| Steering in batches past 64 moves | `six-hundred` 14.7 s to 12.5 s, and its ratio 1.139 to 1.140 | eabf7f0 |
| Waits are weighed from cached ties; evidence is written as the night goes | they were 10% of `write-heavy`, and 0.9 s at the end | abcd109 |

**What grew faster than the hall.** Each round cleared a hash set whose table had once held every
host. Each steering round costs as much as there are moves, and each move calls for about five, so
steering was half of the uneven 90,000-VM night. Batching bounds it at 25 rounds a second besides
the ticks. A rate that comes free waits 20 ms more on average, in a move of 20 s.

**Tried and left out.** Each was run on `kestrel` on two cores, beside the others, three to six times.

| option | against the same code without it | why not |
| --- | --- | --- |
| reports twice a second while a move is far from its end | 9,000 VMs 10% faster; 90,000 uneven 215 s against 243 | It takes a quarter of a second from every lease's margin on real hosts, for the simulator's sake. |
| an ahead-of-time cache, trained on 300 VMs | 1.2 s faster | The training adds about 10 s to every build. |
| a class archive | 0.5 s faster | within the noise |
| the default inlining | 3 s slower, and 12 s more CPU | |
| still less inlining | 2 s slower | |
| a young generation of 16 or 48 MiB, to stay in the cache | 10 and 3.5 s slower, on a busy machine | Every collection has a fixed cost, and the cache is too small even so. |
| a young generation of 1 GiB; prefetching further ahead | no change | |

Wrong guesses: that a quiet machine would be much faster than a busy one (19.8 s against 19.6), and that
class loading was worth 4 s. A heap in which timers move was once measured alone, gave 1%, and was
dropped; it came back as part of the first row.

**Timetables.** The uneven 90,000-VM night had taken 324 s. In its profile, laying groups' timetables was 19%: every review
laid all of them, and other moves cause tens of reviews a second. f351e77 keeps one for 0.2 s, unless a member takes its next
step, and that is now 5.6%. It changes schedules, but not that night's ratio of 1.057. Keeping one for up to a second cost
small halls 0.02 to 0.05 points. The rest is flat: no method has over 3%, and collections take 6 s.

Seconds for that night. The runs of a row were side by side, each on two cores. Other work ran throughout.

| load average at the end | daff9dc | after | its commit |
| ---: | ---: | ---: | --- |
| not recorded, early in the others' work | 160, while profiled | | |
| 43 | 283 | 277 | 8d39a5f |
| 29 | 293 | 270 | 8d39a5f |
| 24 | 302 | 265 | 352d8a3 |
| 37 | 304 | 274 | 4e894ed |
| 36 | | 239 | 4e894ed |
| 17 | | 209 | 4e894ed |

So the gain is 2% to 12%, and the machine matters far more: the same code took 160 and 304 s. The new code was not timed on an
idle machine. The default inlining gave 259 s beside the 270, and in a 90 s trial got 23% less far, so it was left. Prefetching
new objects past the cache got 11% less far in that trial.

**After the dispatcher's redesign.** On a busy machine `kestrel` took 42 s to simulate, against 27 s at 2427b3e, and 3.4 s
to plan, against 2.5. The simulation's profile was still flat: no line had over 1.3%. Steering had grown most, from 26% of it
to 35%. The plan had gained a third repeat, for packet headers. Each change below leaves `schedule.csv` and `plan --json`
the same, byte for byte, on `kestrel` and `forty-group`. Plans are medians of five runs on four cores.

| change | gain | commit |
| --- | --- | --- |
| Moves are routed once for each placement, and know their node; an allocator's limits grow by doubling | plan: 2.16 to 2.00 CPU seconds, 1.69 to 1.55 s in all | 59bd9bd |
| The command works out the range's ends and the time with headers on other cores | plan: CPU within the noise (1.94), 1.55 to 1.20 s in all | fa4f267 |
| A counter's earlier period is measured only until it cannot matter | simulate: 2.3% to 1.2% of the profile, about 0.3 CPU seconds | b81ee42 |
| Listings look at attempts only for a changed obstacle; hosts' rates are hashed | simulate: 1.8% to 1.1%, about 0.2 CPU seconds | 561deca |

The last two gains are reckoned from the profile, since timing cannot resolve them. Side by side with the code before, all four
took 34.0 CPU seconds against 34.8, and then 31.5 against 32.5. Those runs had the first option below too. The second row was
timed with the threads started in the planner; they now come from the command, since the planner may have none. The machine
again mattered far more: the same code took from 20 to 54 s within ten minutes.

Then on an idle 32-core EPYC, three runs each, taking turns, in seconds:

| `kestrel` | 2427b3e | 561deca |
| --- | --- | --- |
| `plan` | 1.30, 1.47, 1.95 | 1.57, 1.59, 1.32 |
| `simulate` | 16.8, 15.0, 17.4 | 25.7, 28.1, 24.7 |

So a plan is within its 2 s, and a simulation still takes 1.5 times as long as it did.

| tried and left out | result |
| --- | --- |
| sizing a timetable's tables for its members | timetables stayed at 4.8% of the profile |
| no uncommon traps, to compile less often | 52.1 CPU seconds against 47.8 |
| four compiler threads from the start | 36.9 against 36.7 |

### Why it stays slower

The first guess was that the new dispatcher and leases make more events. Counted on `kestrel`, they do not:

| | 2427b3e | d76ed3a |
| --- | ---: | ---: |
| tasks run | 8,850,075 | 8,836,671 |
| agents' reports | 1,704,089 | 1,702,831 |
| the dispatcher's reviews | 95,520 | 94,693 |

Each event does more. Of 908 more profile samples, on 1,720, the leader took 246, the planner 340, and the ledger and the agents 152.
The largest classes that are new are the allocator's sums (92), the check of each round of grants (58), convergence (52), slow hosts (34) and
the agent's own check of a grant (28). The simulator runs the servers' code, so it pays for every check that they make.

Flow samples, compression's messages and the rules for slow hosts then added a third. On an idle 32-core EPYC, three runs each, taking turns, in seconds:

| | 2427b3e | 8ec3019 |
| --- | --- | --- |
| `simulate kestrel` | 18.6, 17.1, 15.4 | 37.7, 38.7, 35.3 |
| `plan kestrel` | 2.08, 1.96, 1.51 | 2.18, 1.95, 1.99 |
| `plan`, 90,000 generated VMs | 14.7, 12.6, 11.6 | 19.2, 13.8, 16.3 |

No method now has 2% of the profile to itself. The whole dispatcher has 25%, the leader's other work 20%, flow samples about 9%, and
the audit and the report 5%. Were the dispatcher and the samples free, the night would still take about 24 s.

| tried | result |
| --- | --- |
| a routine review every 0.98 s, not 0.24 | ratio 1.0395 for 1.0390, and no saving that a crowded machine could show (92 CPU seconds against 85); left out |
| each host's leases added up once for a review of slow hosts (5fe1f1e) | those sums were 3% of the profile, and grew with the square of the moves; kept, not timed alone |

Running the leader and the hosts on threads of their own was not built: they trade a message every few events.

## Packet headers

Real agents pay for 1,500-byte packets where the site names no `mtu`, and forecasts did not know. Looking
for that found two more: status left headers out even with an `mtu`, and plans took them off the links
but not off hosts, racks and streams.

An agent now says in its join whether it pays them, and the log keeps that. Measuring the path's MTU
was not built: an interface shows only the first hop, and too high a figure would break the budget.
Counting headers in every plan would have changed the figures of sites that mean to have none, such as
a lab's. So a plan from files keeps its time, and gives a second one beside it. That is worked out from
the first and its share of resent pages, since a second plan would not fit in `plan`'s 2 s.

## What the seeds found

No seed has run two copies, lost a request or given a stale read.

| seeds | what happened | fix |
| --- | --- | --- |
| 219, 458, and 3% of all | A group waited for a failed member, whose admission waited for the group to advance. | 0a19025 |
| 104, 240, 337 | Held members filled a narrow port, so the last member never began, and the group was blocked as not converging. The fix also took `fourteen-together` from 1.21 to 1.16. | dcf93a4 |
| 411, 413, 487, 547 | More of the same kind. Patching the timing of members was given up, and it was rewritten. | |
| 284 | A counter reading that spanned a link's return missed the tenants that returned with it. | d6c11ed |
| 3831, 3979 | The leader's clock jumped while a source was cut off from it. It took the lease for expired, and the link carried 121% of its budget. | a98bad1 |
| 1041, 2921 | A staged group turned back too late: the way back was timed without racks or resent pages. | 7dee4c1 |
| 2096 | The rest of a split group waited for ports that it had the right to take. | 7dee4c1 |
| 1964 | A VM whose destination had filled up waited for ever, since only VMs with no destination at all caused a new plan. | 7dee4c1 |
| 5286 | A staged group turned back because its own mates had kept a member short of rate. Another group began staging in that moment, and held the way back up for 30 s. | b172f87 |

For the clock, slowing the leader's whole clock across a gap would have made old counters and
reports look fresh. Only the book of leases ignores the gap. The cost is that after the leader
stalls for over 0.15 s, a silent agent's rate is held that much longer.

A first guess at 337 was that parked members kept the last one's turn from coming. Changing that
cured none of the seeds.

## The schedule, the baseline and the seeds

`DIR` gets `summary.json`, the report, the audit's `site/` and `evidence/`, and `schedule.csv`.
If VMs are left, the run ends once nothing has been sent for ten minutes and nothing will change, or once nothing has
crossed for as long as the deadline (an hour at least, and ten minutes more if a copy has just begun). `schedule.csv` has these events:

| `event` | with | meaning |
| --- | --- | --- |
| `start` | `host` | round one begins, towards that destination |
| `rate` | `link`, `mb_s` | the lease on that path, or `in-hall`, overheads included, or less where the link, the hypervisor or the cores give less; 0 while the lease has lapsed or the lane cannot send |
| `compress`, `raw` | | whether its memory is compressed from now on |
| `throttle` | `throttle_pct` | the guest's throttle from now on |
| `pause` | | the guest stops at its source |
| `commit`, `abort` | | the guest runs at its destination, or on at its source |

`--policy fixed:N` is there for comparison. It runs N moves at once, two from a host at most, shares the room evenly,
compresses all that it may, and throttles as QEMU's auto-converge does. It knows no groups, so `affinity` may break. It uses the product's
placement, leases and protocol.

`bench/faults [FIRST LAST]` simulates 10,000 seeds, and `bench/faults SEED` traces
one. Each seed draws a hall of 6 to 30 VMs, a minute of overlapping faults, tenants who reboot guests in mid-move, and an
operator who gives commands of every kind and stale files. That operator follows the runbook, and gives no false word. A second
trial, which `--drains` picks alone, adds churn, drains that overlap and most often a third hall. A third, `--disks`,
moves disks, most often after a preparation with faults of its own. A fourth, `--cloud`, has a control plane that refuses, aborts, goes down and
answers late, and that fails any move with no offer or any rollback of a commit. A seed passes if every promise holds, no attempt, booking or copy is left over, and a reader of the events knows the truth. Any change to the
product shifts the seeds, so a failure gets a scripted test. The tests run the first 76.
