# Switching over on a log that is slow all the time

## The problem

With every scheduler's sync taking 110 ms, a third of the pauses passed a limit of 300 ms in some runs. In others almost no guest landed for as long as it lasted.

Both have one cause. The leader logs a proof as soon as the last has committed, so its disk is nearly always in a sync, and a pause's commit waits for that one and then for its own.
`LogSpeed` saw 110 ms at one moment and 220 ms at the next. It let guests stop on the first figure, and stopped none on the second.

## Options

| option | why not, or why |
| --- | --- |
| Plan for twice the measured commit. | It keeps the limit, but then no guest moves until the disks are mended. |
| Hold back every other entry during a pause. | Entries are decided as they are submitted, and none may overtake another. |
| **Stop a guest only while no entry is on its way, and hold back proofs until its commit is submitted.** | Chosen. Proofs are most of the entries, and a lease outlasts the wait. |

`SteadyLog` times lone proofs apart from those behind another entry. Twelve lone ones within a factor of 2.5 make the log steady, and it is then used at once, where it used to wait for two spans of 8 s.
A lull is asked for only if queueing has been measured, so a log that is slow because of distance still switches several guests at a time.
A command that arrives in the pause can still delay its commit by one sync.

In the simulator, a log that turns to 100 ms a commit no longer stops the evacuation for 16 s (`StopGateNightTest`). A first threshold, of eight commits within a factor of 1.5, passed that test only by chance.

## Agents with a tenth of a CPU

Agents that run for 10 ms in every 100 carry about a seventh of their leases. In 30 s two guests landed, and three more were given up in their switchover, each losing its whole copy.
The leader counted a switchover's 160 ms from its order, of which a stopped agent used up to 90 ms before the guest had even stopped. A lone guest's time now counts from its reported stop.
That gained nothing that could be measured, as the table shows, and it should be taken out again. Guests went on landing without it too.

## Old against new

One evacuation of 48 stand-in guests on real processes, with four cores for each lab, and a downtime limit of 300 ms. The two commits took turns three times, and each cell has the three runs.
The newer commit ran six labs side by side and the older two. The machine's host took CPU time from the newer commit's last two turns. The records were not audited.

| fault, held for 30 s | commit | guests landed in it | idle s | pauses over the limit | longest pause, ms |
| --- | --- | --- | --- | --- | --- |
| every scheduler's sync takes 110 ms | 6fdf9746 | 10, 7, 6 | 14.0, 16.0, 16.5 | 6, 4, 4 | 440, 350, 350 |
| | 0a6a8ed1 | 21, 21, 19 | 5.7, 4.5, 9.1 | 0, 2, 4 | 250, 340, 450 |
| every agent has a tenth of a CPU | 6fdf9746 | 3, 4, 5 | 27.2, 26.6, 26.8 | 0, 1, 0 | 210, 310, 210 |
| | 0a6a8ed1 | 2, 6, 5 | 27.1, 24.8, 29.9 | 1, 1, 1 | 310, 310, 340 |

On slow disks two to three times as many guests land, and 6 of 61 pauses passed the limit where 14 of 23 did, if all the long ones fell within the fault. The six were not traced.

## Holding back every entry

The pauses that were left were traced later. Each had a commit of about 325 ms, which is three syncs. There were two causes.

- A lull held back only proofs. The rate that a stopped guest hands on admits the next migration, and that entry began a sync just ahead of the commit. Settlements and commands did the same.
- Often no lull was taken at all. A log that is busy with switchovers has few lone proofs, so it could not be shown to be steady. It then passed as "usually this slow", and two guests stopped at once.

The table above says that no entry may overtake another. That is true only once an entry has been decided. `SubmittedEntries` now holds entries before they are decided, so to overtake them is as if their causes had come later.
A lull is also taken whenever the last three lone proofs each took over a quarter of the limit, and entries have been seen to queue.

The runs are `bench/lab-night` on 5 hosts of `kestrel`, with `--shrink 4 --schedulers 3 --scale 1024`, on five cores. From the third second on, a preloaded library delayed every sync by 110 ms. Each run has 67 switchovers.

| | pauses past 300 ms | median, ms | longest, ms | time, s |
| --- | ---: | ---: | ---: | ---: |
| 039c8988 | 6 | 231 | 365 | 56.4 |
| every entry is held back in a lull; two runs | 5, 4 | 146, 145 | 390, 348 | 53.9, 53.3 |
| and a lull is taken on any log that slow | 0 | 142 | 174 | 53.3 |

**Cost.** On such a log a command waits for up to 0.6 s more, and guests switch over one unit at a time.
