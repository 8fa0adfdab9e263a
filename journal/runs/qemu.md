# Earlier runs with QEMU guests

Each run is of the commit that it names, or of the code of its day. [The manual](../../docs/performance.md) has the current figures.

## Under faults

All figures are from QEMU 10.0.2 under software emulation, on a 32-core virtual AMD EPYC, while other work kept its
remaining cores busy.

The example, with its leader and an agent killed. Its pause limit is 300 ms. The first row had a load average of 28 to 46.

| commit | cores | every promise held | time, s | median pause, ms | longest pause, ms |
| --- | ---: | ---: | ---: | ---: | ---: |
| 4e894ed | 4 | 3 of 3 | 53, 56, 59 | 48, 38, 42 | 74, 77, 86 |
| 62fa4d3 | 2 | **2 of 4** | 65 to 85 | 78 to 163 | 143 to 388 |

**Two cores are too few when the machine is busy.** At a load average of about 70, the group overstayed its limit in two runs, for 313 and
388 ms, which breaks `one-host`. Nothing else was found wrong. Two cores of an idle machine were not tried on this code.

`bench/lab-faults aimed OUT --hypervisor qemu` applies each fault at each step of a switchover. A cell is that guest's
pause in milliseconds, and whether it then ran at the destination or at its source. In one run of each
step at ebb7cc5, on about three cores, every promise held: no guest ran twice, was lost or found its memory wrong.
promises says when a pause may pass its limit.

| fault, for 3 s | `stopped` | `received` | `resume` |
| --- | ---: | ---: | ---: |
| `kill` `leader` | 898 moved | 677 moved | 98 moved |
| `kill` `busy-source` | 4998 stayed | 5689 stayed | 54 moved |
| `pause` `busy-source` | 3027 stayed | 3070 stayed | 58 moved |
| `cut` `busy-source` | 3059 stayed | 3051 stayed | 62 moved |
| `kill` `busy-destination` | 258 stayed | 271 stayed | 85 moved |
| `pause` `busy-destination` | 267 stayed | 259 stayed | 65 moved |
| `cut` `busy-destination` | 269 stayed | 3045 moved | 35 moved |
| `kill-hypervisor` `busy-destination` | 99 stayed | 109 stayed | 507 stayed |

## Where a pause goes

A lone, unthrottled guest, by QEMU's events and timestamps added to the servers. These are 12 moves with the switchover of c55bbe0, on four cores, at a
load average of about 50.

| part | median, ms | range |
| --- | ---: | --- |
| from QEMU's `STOP` until it has given the last pages and the devices' state | 0.8 | 0.1 to 3.3 |
| until the destination's QEMU has loaded them | 1.6 | 1.0 to 3.1 |
| the confirmation reaches the source | 0.9 | 0.8 to 1.1 |
| the leader hears it and decides | 1.4 | 1.1 to 2.6 |
| the log commits | 4.2 | 3.1 to 5.5 |
| the destination checks that its QEMU lives, and `cont` gives `RESUME` | 2.8 | 2.4 to 7.1 |
| **the pause** | **12.6** | 9.1 to 17.3 |

A group pauses for 40 to 75 ms. Its members wait on 1 to 12 MiB/s each, and the slowest one's final copy is everyone's.

## On busy cores

The agent's unit runs it at real-time priority, so that a stopped guest does not wait behind other guests' vCPUs.
With both agents on one core beside four busy loops, `bench/busy-host OUT --hypervisor stand-in --guests 120` gave a median
pause of 48 ms against 65, and a 90th percentile of 61 against 135. That is one run on a loaded virtual machine. QEMU's own
threads get no priority, and with those on the busy core too, no gain has been shown.

## Predicted and measured

The target is 10%. **Bytes meet it, and so does time, except for some throttled moves. Pauses miss it**: about half of
them are within 10%, and identical moves agree with each other little more often than that.

| within 10% of | bytes, the plan | time, the plan | pause, the plan | pause, the same move's other runs |
| --- | ---: | ---: | ---: | ---: |
| one move, of ten drawn guests | 30 of 30 | 27 of 30 | 11 of 30 | 13 of 30 |
| one move, of twelve guests that are alike | 24 of 24 | 24 of 24 | 14 of 24 | 15 of 24 |
| a drawn hall; its pause is the median guest's | 3 of 3 | 3 of 3 | 1 of 3 | 1 of 3 |
| that hall's two groups | | | 2 of 6 | 4 of 6 |

```sh
for i in 1 2 3; do bench/qemu run /tmp/labs --seed 31 --only drawn-slow drawn-fast drawn-hall; done | bench/qemu table
for i in 1 2; do bench/qemu run /tmp/labs --only twins; done | bench/qemu table
```

The runs are at 66b4f6f, on four cores, at load averages of 18 to 56. Seed 31 was first run after the last change to the
model. Each lab is surveyed and moves five small pilot guests. Before each later request the benchmark takes
`waves plan --cluster`, which knows only the cluster's samples and earlier moves. The measurements are QEMU's own, and
time runs from the acknowledgement to the last resume. An error is the plan over the measurement.

The last column takes the median of a move's other runs as its prediction, and so shows about how well any plan could do.
The guests that are alike paused for 10.6 to 16.2 ms, and the plan was 1.2 ms off at the median. For the drawn guests it
was 2.8 ms off, and within 5 ms in 21 of 30. Bytes and time repeat within 4%.

| the plan's term | comes from |
| --- | --- |
| rounds | the guest's samples, and the empty share of earlier moves |
| the sweep, which sends a waiting page once however often it is written | the source's driver says when it begins |
| the start, until both hosts are ready | the median of the leader's last 15; 0.05 to 0.25 s here |
| the final copy | what will be left at the order to stop, less the 7 ms that have arrived or are sent meanwhile. In a group it is the slowest member's, at the rate that it is held on. |
| the rest of the pause | the median over the later half of the cluster's switchovers |

A new leader knows neither the sweep nor the start until it has begun a move.

### One move

The busiest guest on each link is throttled. The last column compares the medians of the three runs.

| link, MiB/s | memory, MiB | writes, MiB/s | hot, MiB | MiB | error, % | s | error, % | pause, ms | error, % | of medians, % |
| ---: | ---: | ---: | ---: | ---: | --- | ---: | --- | ---: | --- | ---: |
| 20 | 96 | 2.1 | 54 | 106 | -3 to -2 | 5.5 to 5.6 | -6 to -4 | 15 to 16 | +6 to +26 | +12 |
| 20 | 96 | 6.7 | 18 | 113 | -2 | 5.9 | -4 to -3 | 13 to 14 | +18 to +65 | +43 |
| 20 | 96 | 10.1 | 51 | 149 to 150 | 0 to +5 | 7.7 to 7.8 | -2 to +3 | 16 to 24 | -29 to +6 | +6 |
| 20 | 96 | 12.7 | 52 | 169 | -3 to +2 | 8.8 | -6 to 0 | 16 to 25 | -23 to -1 | -9 |
| 20 | 192 | 26.8 | 46 | 236 to 237 | 0 to +1 | 12.5 to 12.7 | -6 to -4 | 20 to 25 | +2 to +36 | +15 |
| 48 | 192 | 9.0 | 36 | 214 to 215 | 0 to +2 | 4.7 to 4.8 | -4 to 0 | 15 to 19 | 0 to +17 | +14 |
| 48 | 512 | 18.2 | 204 | 702 | -3 to 0 | 15.1 to 15.2 | -5 to -2 | 12 to 20 | -19 to +32 | -11 |
| 48 | 512 | 19.6 | 151 | 686 to 687 | -2 to +1 | 14.8 | -3 to -1 | 14 to 18 | -16 to +29 | -4 |
| 48 | 384 | 38.9 | 159 | 762 to 765 | -2 to +4 | 16.4 to 16.5 | -4 to +2 | 15 to 16 | +4 to +18 | +10 |
| 48 | 384 | 74.9 | 39 | 458 to 460 | -9 to -6 | 10.3 to 10.4 | -14 to -12 | 15 to 16 | +55 to +74 | +71 |

The guests that the model was developed on have 256 MiB and a link of 32 MiB/s. They ran once, with `--only moves moves-75`,
the last at 4e894ed. The one that writes 64 MiB/s is throttled.

| writes, MiB/s | hot, MiB | empty | MiB | error, % | s | error, % | pause, ms | error, % |
| ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 3.2 | 128 | | 282 | -3 | 9.2 | -5 | 14 | +41 |
| 9.6 | 128 | | 336 | -2 | 10.9 | -4 | 16 | +23 |
| 16 | 128 | | 399 | +2 | 12.9 | 0 | 18 | -10 |
| 25.6 | 128 | | 548 | +2 | 17.7 | +1 | 18 | -4 |
| 32 | 16 | | 300 | -5 | 9.7 | -6 | 93 | -11 |
| 64 | 128 | | 399 | -2 | 14.1 | -12 | 20 | +36 |
| 9.6 | 32 | 75% | 84 | 0 | 2.8 | -4 | 16 | +38 |

### Halls

The drawn hall has 26 MiB/s. The example is `examples/qemu` without its faults, and ran once each way at 4e894ed.

| guests | MiB | error, % | s | error, % | pause, ms | error, % |
| --- | ---: | --- | ---: | --- | ---: | --- |
| ten drawn guests | 973 to 974 | 0 | 38.7 to 38.8 | -3 | 49 to 62 | -5 to +18 |
| its lone guests | | | | | 14 to 18 | -7 to +35 |
| its group of 2 | | | | | 49 to 62 | -1 to +23 |
| its group of 4 | | | | | 66 to 74 | -23 to -8 |
| the example | 771 | +1 | 48.4 | -2 | 21 | +9 |
| its lone guests | | | | | 14 | +31 |
| its group of 3 | | | | | 65 | -10 |
| the example, half empty | 428 | -1 | 27.7 | -8 | 38 | -42 |
| its lone guests | | | | | 21 | -17 |
| its group of 3 | | | | | 71 | -16 |

### Where it misses

- **A lone pause** is mostly the commit and the hops between processes, which wait for a disk and for cores. 10% of it is 1.5 ms.
- It is planned about 2 ms too long at the median. The pilots move in the cluster's first half minute, when its commits are slower.
- **A throttled guest's pause** has been anything from 11 to 28 ms in this benchmark, and is planned near the top of that. Its guest runs in
  slices of 10 ms, so what is left at the stop comes in lumps.
- **A group's pause** depends on the rate that its slowest member has just then. The driver can also underrate what such a
  member has left, when QEMU is blocked on a socket full of empty sections: one reported 15 ms and took 60.
- **A throttled move's time** is planned 0.5 to 1.7 s short. Under emulation the stream stands still while each look for dirty
  pages waits for the vCPU, and the plan leaves that out.
- Every time is about 1% short because a lab on few cores leaves that much of the budget spare.
