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

## The thresholds for stops and admissions

A guest's pause limit is shared out as follows. A group uses its tightest member's.

| part | rule | at 300 ms |
| --- | --- | --- |
| kept for the commit and the resume | a quarter of the limit, at most 50 ms; up to half while commits are slow | 50 ms |
| the final copy aimed at | the shortest of three lengths with which the guests converge | about 20, 100 or 170 ms |
| source and leader give up after | that copy and half of the time that it leaves, or 70% once the VM has failed, but never later than the kept part or the log's speed allows | 160 to 250 ms |

A commit cannot be cut short, so the only defence against a slow one is not to stop the guest. `StopGate` leaves a guest
running while:

- Too many others are switching over. A new leader allows one at a time. Quick switchovers raise that to eight, and a
  slow one halves it. While it is one, recent commits must also be nearly as quick as the quickest seen. A larger group
  still stops as one.
- Commits of the last second or so took over a quarter of the guest's limit. If the log stays as slow for 16 to 24 s,
  that is accepted as usual, up to 70% of the limit. A move that waits 30 s for the log is aborted and queued again.
- The log has stalled three times, at most 10 s apart, for over 70% of the limit. It must then do without for twice as
  long as between those stalls (`Stalls`).
- An inventory or another long command is on its way through the log.
- The leader's one decision thread has slow work due, such as taking in a new plan.

Eight units may be under way at first (`AdmissionWindow`). That doubles every 0.4 s while commits are quick, or every 2 s after a slow spell.
While they are slow it falls to the switchovers of the last 2 s. Split groups and windows that press go regardless. No move is admitted while
a group of 16 or more is stopped, when the other moves of its hosts send nothing too. In a lab on fewer than four cores,
every switchover rests all other moves in that way.
