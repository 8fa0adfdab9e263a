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

## Still open

The resumes take 60 to 110 ms from first to last, when ten agents share eight cores with the rest of the lab. Hosts
of their own would not share them, but that has not been measured. Hundreds of lone VMs that end together
overstayed in the same way, which led to [turns](turns.md).
