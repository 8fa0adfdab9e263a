# Keeping a large group inside its pause

## The problem

`forty-group` stops 40 guests at once. On the baseline three of them overstayed 300 ms by up to 12 ms, on a
machine at a load of 100, and that was put down to the load. It was the wrong conclusion. On an idle 8-core
machine the same site aborted its group three times, took a ratio of 2.21, and had 63 pauses past the limit,
the longest 457 ms. The run queue reached 124 during a switchover, and the stops alone spread over 150 ms.

## What was tried

Each row adds to the one before. All are on idle 8-core machines.

| change | runs | group committed first time | longest pause ms |
| --- | ---: | ---: | --- |
| none | 1 | 0 | 457 |
| give up sooner while recent landings were slow (85df6fe) | 1 | 0 | over 360 |
| gather a held guest's trickle into one frame every 20 ms (d45109d) | 2 | 1 | 301, 348 |
| begin no move while 16 or more guests are stopped together (778324c) | 3 | 3 | 207, 257, 333 |

- Giving up sooner did nothing for this case, since the first large switchover has no slow landing before it.
  It stays for a machine or a log that is slow for a while.
- A member that has caught up sent a short frame for each of its hypervisor's 5 ms rounds, so forty sent about
  8,000 a second. That figure is reasoned from the round length, not counted.
- As each member became ready its rate went to a new move, whose TLS handshakes ran inside the others' pause.

The run with 257 ms had `--window-ms 12`.

## Not chosen

A guard that grows with the group would turn the 333 ms into an abort. But the members were ready only after 170
to 220 ms in all three runs, so most switchovers on such a machine would abort, and an abort needs the same commit
and the same forty resumes.

## After the data path was rebuilt

With frames served from shared threads, the same site on eight cores paused for 110 ms at most. Holding back every
handover then cost the whole hall about 1%, so since 7a10aa8 only admissions wait (whole-hall.md).

## On four cores

Each member's steps were traced, and the cores sampled with `perf`. The guess was that forty stops and final copies were too much. But the cores were 70 to 100% busy
before the order, and stayed so with work that could wait. Of about 1,000 ms of CPU in the first quarter of a second, 450 were frames, pings and closing 160 connections, and 70 the
compilers. The stops queued behind all that, and a member that had yet to stop kept adding to it.

The runs are on 4-core virtual machines that share their processors and differ in speed by a factor of two. Each row adds to the one before.

| change | runs | outcome |
| --- | ---: | --- |
| none | 1 | aborted; the last stop came at 236 ms |
| the other moves of the group's hosts rest (be1e41b) | 2 | one committed |
| connections close after the resume; no polls or listings in the pause; shrunk twice | 4 | none committed |
| that with huge pages, or with batch scheduling | 4 each | one each; dropped |
| fewer pings; streams below commands in priority; hosts cleared ahead while commits are slow; no settling until all run; the group keeps its slack (d3562c3) | 7 | every promise held in 4 |
| the warm-up links the lambdas of a stop and a resume, which had taken 42 ms of CPU (0004e44) | 5 | held in 3 |
| a slow log shortens the group's time less, and the warm-up resumes a source too (00b4835) | 10 | held in all, at f029ca9; the longest pauses were 131 to 289 ms |

Giving up early was the wrong defence here. In two failures all forty were ready within 20 ms after the leader gave up, and the abort's resumes came later than a commit's would have.

What is left is about 15 ms of CPU for each member until it is ready, and 8 to resume it, spread thinly over 27 JVMs whose code for it has run once. The lab counts those 15 ms.

## Still open

Hundreds of lone VMs that end together
overstayed in the same way, which led to [turns](turns.md).
