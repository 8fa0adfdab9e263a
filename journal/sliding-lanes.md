# An exact sliding span for each lane

This design lost to a link that the leader overbooks. It is commit 16a2f1de.

## The problem

With every agent frozen for 15% of the time, in slices of 50 ms, an evacuation took 1.4 times its limit. A lane could make up for only 17 ms of a stall, and every lane paid for a margin of 37 ms.
The idea was that a lane which counts its own last second exactly pays for its mean delay, and not for its worst.

## The limit, on paper

The first guess was that the budget's second is what binds. It is the room. The audit caps a link's room at its budget, and lets no span of a quarter of a second or more hold over 20 ms beyond it.
A lane that makes up for a stall must therefore leave the same gap again a quarter of a second later, and again after that.

A model of one lane, in steps of 1 ms, gave these times over those of its bytes alone. Both ends were frozen for 15% of the time, and the allowance was 50 ms. Add about 0.10 for resent pages, the start and the tail.

| the speed at which the lane can catch up, over its lease | 1 | 1.25 | 1.5 | 2 | 4 |
| --- | ---: | ---: | ---: | ---: | ---: |
| moves of 1.2 s that keep only the second | 1.24 | 1.15 | 1.13 | 1.11 | 1.11 |
| that keep every number of quarters too | 1.27 | 1.19 | 1.16 | 1.15 | 1.14 |
| the same, for moves of 15 s | 1.25 | 1.16 | 1.12 | 1.10 | 1.09 |

The existing rule gave 1.26 in that model, at any margin from 37 to 50 ms. So:

- A stream that is leased all that it can carry gains nothing. More streams at lower rates would have the speed, but resend pages for as much longer. That was not built.
- The debt that a closing lane leaves costs 0.04, which is the difference between the last two rows.
- From twice the speed on, an allowance of 10 ms does as well as one of 50. So the leader's book needed no change but a narrow margin.

## What was built

The bucket kept up to 120 ms of tokens. `LaneStalls` remembered the deepest lag at each phase of a quarter of a second, and the lane lagged as far again at each later one.
A gap of over 20 ms, which may be a leap of the clock, counted only once the destination's clock had confirmed it. The margin was held to 12 ms.

## What it gave

`bench/lab-night` ran on one link of `kestrel`, with `--hosts 10 --shrink 16 --schedulers 3 --scale 128 --stall 0.15`, on six cores of a busy machine. The audit found every promise held.

| % of the limit | 039c8988 | 16a2f1de | `--together`: 039c8988 | 16a2f1de |
| --- | ---: | ---: | ---: | ---: |
| time over the limit | 1.394, 1.409 | 1.282, 1.255 | 1.246 | 1.169 |
| attempts aborted | 0, 3 | 4, 1 | 0 | 0 |
| pages sent again, and aborted copies | 3.8, 6.2 | 7.6, 3.2 | 3.0 | 3.0 |
| kept back for bytes in flight | 11.3, 10.8 | 3.1, 3.0 | 7.2 | 2.8 |
| waiting to change hands, mostly for debts | 0.4, 0.4 | 2.7, 2.9 | 0.3 | 2.3 |
| leased and unused: within 0.1 s of a stop | 5.7, 5.5 | 4.3, 3.7 | 3.7 | 2.6 |
| leased and unused: otherwise | 13.0, 15.5 | 8.7, 8.6 | 8.2 | 4.7 |

The overbooked link took 1.23 on the same hall.

## Why it lost

- It was slower, and at its limit on paper.
- It fits the audit's grid, and not the audit's rule. No whole number of quarters passes the room, but a span of 0.35 s can hold 120 ms too much. Four cases of `PacerTest` fail at that commit for this reason.
- A stand-in catches up at any speed. A hypervisor that is leased its `stream_gbps` would not.
- A repeated gap of up to 120 ms can fall into a final copy. That may be the cause of its aborts, which were not traced.
- A leap of a clock could add up to a margin to a second. `LaneClockTest` showed 100.05%, which was not mended.

It has one merit that the winner lacks: it needs no word from the leader, whose own machine may stall too.
