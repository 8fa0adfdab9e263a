# How many moves may be open

**The problem.** Overload collapsed nights, and [a rule that held admission while moves waited at the gate](real-rates.md) gained nothing on real processes.
The lab night of 893 VMs also lost its first five seconds. All labs here had stand-in guests, and were run by `bench/lab-night`.

## What a trace showed

The leader printed its state each second, in a lab of 87 VMs on three cores of a busy machine.

- **The moves were open before any could wait.** One record admitted 38 or 48, and a second later all 87 were open. Commits then took 200 to 1,000 ms.
  Holding admission whenever eight were open did not help: the first record still had 48.
- **The spells in which nothing lands are the gate's.** They last 16 to 24 s, as long as `LogSpeed` takes to accept a slow log as usual. That is a rule of the stop, and was left alone.
- A wrong guess was that the compilers, which run at low priority in a small lab, starve. At the usual priority one pair of nights took 32 s against 40, and another 76 against 70.

## The design

`AdmissionWindow` bounds the units under way. It is in the dispatcher, so a group counts once, and nothing leaves the queue that cannot begin. It starts at eight, doubles while commits
are quick, and falls to the pace of switchovers while they are slow. In its first form one quiet second took it from 9 to 29, so after a slow spell it now grows five times more slowly.

893 VMs on 32 cores, one run to a cell. The second column also had the margin's rule below.

| ratio; 99th percentile of pauses; aborts | c78d2bcd, the old rule | 42144a0e, the window |
| --- | --- | --- |
| idle | 0.538; 142 ms; 1 (at 0ffaae76) | 0.529; 93 ms; 0 |
| beside 24 busy loops | 0.551; 151 ms; 1 | 0.538; 103 ms; 0 |
| each agent frozen for 15% of the time, 50 ms at once | 0.681; 156 ms; 12 | 0.676; 144 ms; 7 |

The gain is at the start, where 99 cold agents had opened 68 moves together.

## What it does not cure

- **A log that is slow for another reason.** On the three busy cores the first form took 70 s, and 70 s from a start of three, against 63 s with no rule. Commits took 40 to 150 ms there even while all streams rested.
  Two runs of the old rule on 32 cores had their processors stolen. One took 0.678, with two pauses of 310 ms. The other took 1.404, with two spells of over 25 s in which nothing landed.
  With the window, at e7e23a42, three runs lost about 2, 11 and 12 cores. They took 0.568, 0.930 and 1.151, with 157, 226 and 193 ms at the 99th percentile. One pause took 303 ms,
  and in the last run nothing landed for 30 s. The 55 moves that were open went on copying, on 11 cores. Parking those beyond the window has not been tried.
  Three runs at d420c70c lost about 8, 8 and 15 cores. Two took 0.652 and 0.639, with no pause past its limit. The third was ended after 175 s, and left no record.
- **Stalls.** They lengthen the night by 28%, where 25% was the aim. A stream needs both its agents, which both run for only 72% of the time, and a lane makes up for 17 ms at most.
  Making up for more, or leasing more than the budget, would loosen the leases.

## A margin that does not pay

The guess was that the margin widens in vain when hosts stall. These are simulated nights of 38 s, as a multiple of a calm one, and the mean of ten seeds.

| | all agents stall together | each by itself |
| --- | ---: | ---: |
| as it is | 1.27 | 1.53 |
| a margin of at most 17 ms | 1.21 | 1.44 |
| a wider one is given up unless it pays (e9084137) | 1.25 | 1.53 |

The cap would cost paths whose answers really are late. The other was removed too, since the lab above showed no gain. The simulator is too harsh here: what its lanes make up for advances no copy.
