# Keeping the links full while hosts stall

## The problem

A full hypervisor stalls for tens of milliseconds. A lane that stalled lost its lease for good, and nobody else could use it. The margin that bridges stalls grew to 37 ms,
and every lane paid for it all the time. This freezes each agent for 15% of the time, in slices of 50 ms, and took 1.36 to 1.41 times the limit:

```sh
bench/lab-night DIR/sites/kestrel OUT --hosts 40 --span 60 --shrink 16 --schedulers 5 --scale 128 --stall 0.15
bench/time-table OUT/lab
```

Margins took 13% of the limit, leases that went unused near a stop 11%, and other unused leases 6%. Three quarters of the cores were idle.

## The limit is the room, and not the budget

The first plan was an exact sliding second: make up at any time in the second what a stall had lost. That keeps `budget` and breaks `tenants`. A link's room is at most its budget,
and a quarter of a second may pass the room by only 20 ms of that budget. The leases use 17 of those. So link time that was lost more than 17 ms ago is lost for good, and a stalled lane's rate must go to others *during* the stall.

Call U what the leader cannot rule out: bytes that are unanswered or saved up, and leases since the last reading. A link can then carry at most the smaller of 1 − U and 1 − 4 (U − 17 ms).

| U | 10 ms | 20 ms | 30 ms | 40 ms | 50 ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| the most that a link carries | 99% | 98% | 95% | 91% | 87% |

If all hosts stall together, nobody can take the rate. A stall of 59 ms on average then loses 42, and the limit is 89%.

## The two designs

**A: overbook the link.** The leader keeps a timeline of what has landed, and lends what is left in short boosts above a low base rate. [The architecture](../docs/architecture.md#overbooking) has its rules.

**B: each lane catches up by itself,** for up to 120 ms, and falls as far behind again at every later quarter of a second (16a2f1de, [sliding-lanes](sliding-lanes.md)). It needs no message, and only about 90 lines.
On paper it takes 1.15 to 1.17 times the bytes' time if a stream can run at twice its lease, 1.22 at 1.25 times, and gains nothing at its limit.

| ratio, on real processes | before | A | B |
| --- | --- | --- | --- |
| one link, 144 VMs, `--stall 0.15` | 1.394, 1.409 | 1.231 | 1.282, 1.255 |
| the same with `--together` | 1.246 | not run; 1.17 in the simulator | 1.169 |

A was kept. It is faster where hosts stall apart, gains with more lanes on a link, and also recovers what handovers leave unused. B's repeated gap can fall in a final copy, which aborted it.
B also keeps the room only over whole quarters of a second, which is where the audit looks, and could pass it by 120 ms in between. A keeps every span of 0.25 s or more.
B may be the better one where all hosts stall together. The two were not combined, since A's timeline relies on lanes that never send more than their allowances at once.

## How A was shaped

A model of one link in steps of 1 ms, with both ends of each lane frozen for 15% of the time and a handover each second, carried 75% with the old rules. With seven lanes, leases of 1.4 times the budget, and a base of 0.7:

| what the leader learns | readings 40 ms apart | 20 ms apart |
| --- | ---: | ---: |
| only the bytes answered so far | 84% | 90% |
| also each lane's deepest lag since the last reading | 90% | 93% |
| **when each byte was answered** | 92% | 94% |

- **A wide margin is free once the leader knows what is really in flight.** With 50 ms, leases of 1.15 times the budget did about as well as 1.4 times with 10 ms. That takes fewer streams, and so fewer pages are sent again.
- The first guess was readings at the usual 0.25 s, and boosts of 0.2 s. Those leave U far above 50 ms, and gain nothing.
- The leader varies a boost's length, and not its rate. A lower rate counts only once it is confirmed, whereas a shorter boost needs no answer.
- A reading is dated by the call that it answers. The source's own clock would do, but for a leap that a late report hides.

The simulator then got the same stalls (`waves simulate --stall 0.15`, with the site cut and shrunk as above). Its lanes have no frames, so it shows what the rules allow. Each row adds to the one before.

| | % of the budgets carried | ratio |
| --- | ---: | ---: |
| plain leases | 84.1 | 1.284 |
| boosts, renewed every 25 ms, for 40 to 60 ms | 92.4 | 1.159 |
| every 20 ms, and overbooked until they last only 22 to 35 ms; three seeds | 94.2 to 94.7 | 1.132 to 1.191 |
| each migration spread evenly over the links; three seeds | 95.7 to 96.0 | 1.124 to 1.134 |

Before the last row, other shares of stalled time gave 1.086 against 1.153 at 5%, and 1.361 against 1.548 at 30%. At 2% nothing changed, since the links were not overbooked. A calm hall is not either.

## On real processes

In turn with 039c8988 on 32 idle cores, with the command above, the first version took **1.247, 1.252 and 1.239** times the limit, against 1.381, 1.364 and 1.405. The links carried 86% of their budgets, against 77%.
The final version has shorter frames, and took **1.236, 1.202 and 1.175** in turn with b41f9d86.

**On 13 separate machines it has shown no gain.** These are the shares of the budgets carried from 10 to 110 s, one run each. The machines' hosts stole different shares in each run, so no pair is a fair comparison.

| version | overbooked | carried | stolen | its rival on the same machines |
| --- | --- | ---: | ---: | --- |
| the first | a quarter of the time | 70% | 16% | b41f9d86: 81% |
| b0c76f03 | never, since plain leases lost little | 93.5% | 6% | its parent: 88% |
| 4e377913 | about half of the time | 71% | 16% | b41f9d86: 80%, with 11% stolen |

Real stalls are shorter and more frequent than the benchmark's, and hit a whole machine's agents, its link and the leader alike. In the last run the overbooked spans were no fuller than the plain ones, and the leader kept changing between them.
A trial must now recover a fifth of what plain leases lost, and failures are followed by rests of 15 s to 4 minutes. [The later runs](full-links.md) on separate machines are level with b41f9d86, but for one whose leader stalled.

## What went wrong

- **Seeded faults broke the budget by 30%.** Answers were dated from a chain of earlier reports, which stayed behind when the leader's clock leapt, so landed bytes were entered in the distant past. They are now dated from the report before, and no further back.
  `bench/faults --stalled` found it in 5 of its first 150 seeds.
- **On 13 machines the first version carried 70%, where b41f9d86 carried 81%.** While it was on it reached 85 to 90%. But it switched itself off every few seconds, most likely because one path looked long, and each change cost a second or more.
  A long path now only keeps it from starting, and the margin no longer restarts from 5 ms.
- **Frames filled half of the wide margin.** A frame counts from its first token until its answer, so frames of up to 22 ms alone took most of U. They are now 4 ms.
- **A packet capture found that wrong clocks passed the budget,** by a [leap](bugs/source-clock-leap-passes-an-overbooked-link.md) or by [running fast together](bugs/fast-leader-and-sources-overbook-past-the-budget.md). The simulator's lanes keep true time, and had hidden the first.
- The same capture saw a second of 1.013 of the budget when a frozen proxy delivered the bytes of lanes that had been reset. A timeline now keeps room for such bytes for 4 s, as plain leases do. Three such freezes then stayed within 10 ms of the room.
- On six cores that the lab kept busy, that first version took 1.69 times the limit, against 1.53 with plain leases.

## What it costs

- The leader sends each source up to 100 grants a second, and hears 50 reports. So it overbooks for at most 64 migrations.
- If the leader stalls or fails, lanes fall to half their rates within 0.1 s, where plain leases run on for up to 1.5 s. So it goes back to plain leases when boosts carry less than those did.
- Migrations are slower, since there are more of them, and a little more memory is sent again.
- Bursts use the room's tolerance. The summary's figure for bytes past the room, which counts spans as short as a switchover's change of chatter, rose from 0 to 0.3 to 0.7 GB of 1,070.

## What stands in the way

- **The aim of 1.12 is missed.** Pages sent again and frames take 7% of the limit, and the start and the tail 2%. So it needs links that carry 97%, which is a U of about 24 ms. Stalls of 15% at both ends leave about 10 ms unknown on average, and much more at times.
  Real frames and their answers add 10 ms, which the simulator leaves out. It reaches 1.12 to 1.17.
- **The aim of 95% on separate machines is missed.** Boosts need a leader that answers within about 20 ms, and stalls that spare most lanes of a link. Neither held there.

## The checks

`model/boosts.pml` holds in 3.2 million states, with late readings, late boosts and a new leader that knows nothing of them. It fails if a reading is dated by its arrival, if saved tokens are left out,
if a boost counts from its arrival, or if it may run to the end of its lease. It has only the budget's second and true clocks. `OverbookingTest` and `bench/faults --stalled` cover the room and wrong clocks.

The first 1,200 seeds of `--stalled` kept every promise, before the changes for wrong clocks. In one, the log's figure for a pause was 53 ms too long, which was not traced.
