# Preparing the stop

`checks/ceph` failed now and then with "waited 180 s for the rack to be safe", and printed nothing else. This page says where those 180 s went, and what was changed.
All guests were emulated. The runs had eight cores, which they shared with other tests, on a machine with a load of 25 to 90 on 32 cores.

## Where the time went

The check now prints the time of each step. **The failure itself did not repeat** in three runs of the old build, whose waits took 61, 71 and 63 s. So what follows is a measured budget, and no trace of the failed run.

| step of the wait | before, s | now, s |
| --- | ---: | ---: |
| the leader hears that the snapshot is gone | 40, 43 | 4 to 12 |
| the guest is seeded and moved, and the rack is safe | 31, 20 | 15 to 71 |
| each switchover that misses the downtime limit | 11 and 14 when forced, and [20 to 45](ceph-moves.md#why-crossings-never-ended) on starved cores | the same |
| after the fifth of those | 1,800 | 60 |

So the old build began the wait [40 s late](bugs/removed-rbd-obstacle-is-noticed-late.md), and on a slow machine three or four late switchovers used up the rest. In the failed run, everything before the wait had taken nearly three times as long as here.

## Why switchovers were late

A guest with disks has about 0.7 of its limit from the order to `READY`. The leader counts a disk's backlog at the rate of the link, but scattered writes to Ceph go at the rate of its requests.
In one trace a round of disks ran for 5 s. So the order could come in the middle of a long round. That round then delayed the stop, and what the guest had written meanwhile made the last round long too.

| option | outcome |
| --- | --- |
| Count the limit from the real stop | [Tried earlier](bugs/quiet-pair-needs-a-second-attempt.md), and no cure. It leaves the long last round, and in a group one member's delay still counts against another's pause. |
| Let the source rest by itself once little is left | Not built. It cannot know when the rest of its group will be ready. |
| **A notice before the order** | Built. |

A source whose guest has a network disk reports that it is `unprepared`. Once the guest's unit is otherwise fit to stop, the leader gives that source notice (`StopNotice`). The source then does three things (`RoundCadence`, `StorageCheck`):

1. It makes rounds until one takes under 150 ms, or is hardly shorter than the one before.
2. It waits until the destination has flushed the last of them.
3. It reads each RBD image, since [a stop would freeze the guest](bugs/guest-freezes-as-its-migration-begins.md) on a stalled cluster.

It then rests for up to 1 s. The leader orders the stop when no member is unprepared, or after 15 s. An agent of an earlier release never reports `unprepared`, and is stopped as before.
The first design had a single round and 3 s of patience. It was changed before it ran, because of the round of 5 s.

| traced switchovers, ms | before | now |
| --- | --- | --- |
| from the order until the disks rest | 24, 104, 36, 65, 8 | 22, 25, 17 |
| from the order until the guest has stopped | 175, 172, 96, 114, 34 | 92, 92, 64 |

These are few, from one run each. The latches before the stop also no longer describe the images, which is part of the second row.

**Cost.** The notice delayed those stops by 0.4 to 0.9 s, in which the guest runs on, under its throttle if it has one. Guests with only local disks get no notice.

## The block after five

Five late switchovers blocked a VM for 30 minutes, as five copies that do not converge do. But a late switchover often says only that the hosts were busy, so its first block is now a minute, and doubles.
A guest that can never make its limit has five more attempts in its first half hour, each with a downtime within that limit.

## Aborts by reason

The aim was ten passes in a row, and it was **missed**. Eight passed in a row, six on 80153c5a and two on 9720692a, in 172 to 323 s. Their wait for the safe rack took 19 to 82 s.

| aborted attempts in those eight runs | count |
| --- | ---: |
| the switchover was not ready within the downtime limit (three times a pair) | 6 |
| the copy came to need a throttle, and was not begun for one | 2 |

**The ninth run failed,** with "waited 180 s for the pair to move". A second run of the check had been started on the same eight cores. The pair's switchover was late three times, and each try cost about 42 s.
Each was given up 18 s after its copy began, so the leader had most likely waited its whole 15 s, and then stopped the pair unprepared. The run had no trace, so this is a reading.
On starved cores a catch-up and its probe take longer than the rest of 1 s and the probe's 2 s, so two members are seldom prepared at the same time. The notice then makes each retry 15 s dearer.
The next thing to try is a rest that lasts as long as the slowest member's catch-up.

## The starved pair, traced

The whole check was run on two cores, with a line printed at each round, probe and notice. That is far more starved than CI, and the pair never moved. The trace showed four faults.

| what the trace showed | change |
| --- | --- |
| The notice was withdrawn six times in 14 s, since the pair was unfit to stop for over a second whenever a round was under way. One source lost its rest 0.3 s after it had begun, and started over. | A notice stands for 15 s. |
| The leader's 15 s ran out while the rounds were still shrinking, from 18 s to 7 and 5. The order came in a round of 11 s, so the guest never stopped, and lost its copy all the same. | The 15 s do not run while a source that has never been prepared is still sending disk data. |
| A probe took 1.5 to 3 s, and the next began only once the last was 2 s old. So each source failed that test about half of the time. | The next probe begins early by twice the last one's length. |
| A rest of 1 s was followed by at least two rounds. | One round will do, and the rest lasts for 1.25 rounds if that is longer than 1 s. |

With the changes, one run on three cores passed with no aborted attempt. Its pair was ordered to stop 1.0 s after its notice. Before them, one run on five cores had passed in the same way.
Neither two cores with the changes, nor three without, were run, so **the gain is not measured**. A pair whose rounds take seconds still cannot keep a limit of 1 s.

The tests are `StopNoticeRulesTest`, `StorageCheckTest` and `RoundCadenceTest`. On starved hosts the probes now follow each other with no gap, for as long as the notice stands.

## Not changed

- A retry still costs about 12 s, mostly in some 50 runs of `rbd` to rename, check and open the copies, and in the memory's new copy.
- The clone of a guest that has scattered its writes for a minute took 11 to 17 s to compare, for 48 MiB. That grows with the guest's age, so a slow run of the check makes itself slower.
