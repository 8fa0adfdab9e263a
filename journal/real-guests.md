# Real guests, beside bare QEMU

The aim was no more bytes and no more time than QEMU's multifd with zstd at level 3, and half the time of its defaults, at the same link rate and
cores. `bench/real-guests` moves four Linux guests of 1 GiB under software emulation, at 48 MiB/s with two cores for zstd. Every run here had seven
cores of a 32-core AMD EPYC virtual machine, at a load of 40 to 100.

## What was wrong

The first run took 62.1 s and 2,823 MiB. A log of every poll showed that the stage was not the cause.

**Two moves took the link from each other.** The guest that does not compress writes half as fast as the link carries. It had 2 to 9 MiB left when the cache's
move counted as critical and took the whole rate. Its own time to go then grew until it was the critical one, and so on for 13 s. The first guess was that the
stop gate was shut by slow commits. But the simulator showed the same turns, with no slow commit. 3ad8deb has two rules, which need a link that one
or a few moves fill:

| simulated, with a core's speed of | before | a move that alone fills 70% of the links is never critical | and one whose writes are 10% of them is finished once it is catching up |
| --- | ---: | ---: | ---: |
| 50 MB/s | not run | 76.6 s | 68.3 s |
| 75 MB/s | 61.2 s | 56.2 s | 56.2 s |
| 85 MB/s | 54.3 s | 52.8 s | 52.8 s |

**Half a second of media made the rest of a guest raw.** Nothing measured it again. A stream that has once compressed now goes on trying while
that takes at most one core (8891722). That guest's wire bytes fell from 0.98 of the memory sent to 0.89.

**QEMU was not at the same rate.** With `max-bandwidth` alone, multifd took 40.2 s for 2,218 MiB, which is 55 MiB/s, and its fullest second was 1.3 to 1.4
times the limit. That is faster than waves, which keeps to the limit. The bench's link now holds bare QEMU to the budget; `--unshaped` leaves it free.

## Results

At 8891722. The first six ran in turn.

| way | MiB | seconds | fullest second, of the budget | pauses, ms |
| --- | ---: | ---: | ---: | --- |
| waves | 2,287 | 50.5 | 0.992 | 36, 71, 107, 200 |
| multifd | 2,483 | 51.9 | 1.007 | 339, 371, 409, 558 |
| waves | 2,233 | 48.9 | 0.992 | 47, 62, 73, 195 |
| multifd | 2,427 | 50.7 | 1.008 | 202, 349, 498, 514 |
| waves | 2,195 | 48.5 | 0.992 | 39, 67, 68, 217 |
| multifd | 2,474 | 51.9 | 1.009 | 48, 406, 422, 543 |
| defaults | 5,406 | 112.8 | 1.010 | 414, 445, 470, 550 |
| defaults | 5,511 | 115.0 | 1.005 | 480, 485, 527, 617 |

By the medians waves sent 10% fewer bytes than multifd in 6% less time, and was 2.3 times as fast as the defaults. Which part of the 10% is due to what was not measured.
The link's socket buffers hold some of bare QEMU's final copy, so its pauses are longer than they would be unshaped.

With a leader and then the source's agent killed, at 91699d6, all four arrived with the same memory as their sources, after 66.6 s and 2,605 MiB.

## What is left

- With only four cores for everything, zstd got 35 MB/s a core and the night took 87 s. The JVM's move was begun three times: once it came to need a throttle that QEMU
  had not been told to expect, and once it was parked under that throttle.
- The planner sizes a lease for level 3, and does not know that an agent can go faster at level 1.
