# Earlier figures

These stood in [the manual](../../docs/performance.md), which explains the sites and the ratio. It gave them as from afa95e9, or from other builds where marked †.
Some were added later. The entry that a section links to names its build. None should be taken as current.

## Simulated nights

A simulation runs on a virtual clock, so its figures do not depend on the machine. Each is one run with seed 1.
Throttle seconds are throttle times time: 10 s at 50% is 5.

```sh
bench/nights --shared DIR targets forecast
```

| site | ratio | sent over memory | pauses, ms: median, p99 | chatter, TB | throttle s | forecast error † |
| --- | ---: | ---: | --- | ---: | ---: | ---: |
| `kestrel-real` | 0.4529 | 1.019 | 29, 51 | 0.922 | 12 | +0.2% |
| `write-heavy-real` | 0.6306 | 1.094 | 30, 62 | 2.701 | 541 | -1.6% |
| `kestrel` | 1.0388 | 1.030 | 29, 49 | 2.029 | 0 | +0.4% |
| `chatty` | 1.0393 | 1.031 | 29, 50 | 3.460 | 24 | +0.3% |
| `write-heavy` | 1.0923 | 1.088 | 30, 62 | 3.202 | 437 | -5.1% |
| `huawei` | 1.0336 | 1.025 | 27, 49 | 0.356 | 0 | 0.0% |
| `forty-group` | 1.0566 | 1.038 | 29, 31 | 0.013 | 0 | -0.6% |
| `fourteen-hot` | 1.3257 | 1.309 | 29, 31 | 0.0 | 0 | -1.6% |
| `fourteen-together` | 1.0532 | 1.040 | 26, 26 | 0.0 | 596 | -0.7% |

Every promise held, and no group was staged. The forecast knows every guest's writes and every link's load at the start.
It is short on `write-heavy` because it cannot foresee the failed link and the surge.

## Other compressed halls †

`bench/nights --shared DIR --compressed-seeds 72001-72013 compressed` compares generated halls with a limit in which each
VM crosses alone, in its quietest spell ([journal](../compression-planning.md)).

| halls | ratio | over the limit | throttle s |
| --- | ---: | ---: | ---: |
| seven with 4 cores a host | 0.447 to 0.590 | 1.9% to 4.4% | up to 188 |
| six with 0 to 8 cores | 0.521 to 0.648 | 3.5% to 11.0% | up to 1,144 |

## Generated halls

`bench/planner exact 87001-87100` plans 100 generated halls from exact inputs, and then simulates them. The plan and the
night block the same VMs in every hall. The forecast's error is 0.3% at the median, 2.0% at the 95th percentile and 16%
at worst ([journal](../cost-model.md#the-late-nights-traced)).

`bench/planner agreement 2001-2600` does the same on small halls with staging, brief windows and heavy chatter, and names
each seed where they disagree. About 3 in 1,000 of the halls that fit leave a VM
([journal](../bugs/shared-window-is-missed.md)).

## Under a control plane

`bench/bookings DIR --vms 500 --seeds 11 12 13` simulates each hall with and without Nova's delays. They lengthened the
nights by 0.4%, 0.6% and 2.9% ([journal](../bookings.md)).

`checks/nova link-time` empties 13 emulated guests of a real Nova, as shipped, at 35 Mbps. In one run the link was idle for
4.3% of 499 s, all of it in the 22 s before the first byte. So a night under seven minutes loses over 5%.

## Rules, windows and published plans †

`bench/rules 92001 92200` broke no rule or window in 200 halls. Faults made 10 of 11,655 VMs miss their window and stay.

`bench/published DIR/sites/kestrel` adds one VM to a published plan. With `--like`, every VM switches over within half
an hour of its time, on its host, and the night is 0.02% longer. Times hold only as well as the
[forecast](../windows.md#--like).

## Against the release before f16facc3 †

`bench/cut-site --hosts 60` took 893 VMs of `kestrel-real`. `waves lab run --shrink 16 --scale 128` then ran them three
times with each build, taking turns, on an idle 32-core machine. Every promise held.

| | night, s | pauses, ms: median | p99 |
| --- | --- | --- | --- |
| the previous release | 112.6, 112.4, 112.3 | 28 to 29 | 52 to 54 |
| this one | 58.8, 60.6, 56.1 | 28 to 34 | 103 to 135 |

## On a busy machine

`bench/lab-night DIR/sites/kestrel-real OUT --shrink 16 --schedulers 5 --scale 128` ran the same 893 VMs on 32 cores, once for each row.

| | night, s | ratio | pauses, ms: median | p99 |
| --- | ---: | ---: | ---: | ---: |
| idle | 56.9 | 0.529 | 31 | 93 |
| beside 24 busy loops | 57.9 | 0.538 | 37 | 103 |
| each agent frozen for 15% of the time, by `--stall 0.15` | 72.7 | 0.676 | 28 | 144 |
| about 2 cores stolen by the machine's host | 61.0 | 0.568 | 40 | 157 |
| about 8 stolen, twice; with 15 stolen a third run was ended after 175 s | 70.2, 68.7 | 0.652, 0.639 | 43, 67 | 146, 169 |
| about 11 stolen; one pause passed its limit, by 3 ms | 100.0 | 0.930 | 80 | 226 |
| about 12 stolen; nothing landed for 30 s | 123.8 | 1.151 | 68 | 193 |

## A whole hall on thirteen machines †

```sh
waves lab run DIR/sites/kestrel --out OUT --shrink 10 --schedulers 5 --scale 128 --machines ...
```

Five schedulers had a 2-core machine each, and the 990 agents shared eight with 8 cores, all about 2 ms apart. Each
column is one run ([journal](../across-machines.md#thirteen-machines-after-the-switchovers-path-was-cleared)).

| | no faults | the faults below |
| --- | ---: | ---: |
| promises | all held | all held |
| ratio | 1.089 | 1.214 |
| pauses, ms: median, p99 | 35, 81 | 38, 122 |
| pauses past their limit of 300 ms | 0 | 10, each excused by a fault |
| aborted attempts | 0 | 2 |

| fault | lasted, s | link time lost, s | pauses past the limit |
| --- | ---: | ---: | --- |
| the leader killed, frozen, wiped, or put on an old disk | 5 | 1.0 to 1.8 | none |
| the leader cut off, both ways or one | 5 to 12 | 1.6 to 2.9 | none |
| a follower killed; a busy agent killed or frozen | 5 | 0.8 at most | none |
| a machine of source hosts cut off | 5 | 0.9 | one of 329 ms |
| the halls cut from each other | 8 | 10.3 | none |
| all five schedulers' disks slow | 20 | 9.4 | eight, of up to 416 ms |
| all five schedulers lose power, ten times | 6.6 to 6.9 | 11.1 to 14.8 | one guest was caught stopped, and ran 2.8 s after the restart |

## A compressed hall on eleven machines †

The same command ran `kestrel-real` once, with `--shrink 5 --schedulers 3` and 4-core schedulers
([journal](../compression-protocol.md#the-whole-hall)). The ratio was 0.482, and the links carried 0.459 of the
memory. Pauses were 30 ms at the median and 110 ms at the 99th percentile. One of 9,001, in the fifth second, took
326 ms, which breaks `one-host`. Every other promise held.

## How full the links are †

The uncompressed hall, on its thirteen machines, ran for 15 minutes while the path between the halls was changed. Figures are percent of the
budget, and the [journal](../round-trips.md#where-the-budget-goes-on-separate-machines) accounts for the rest.
The lab spares 1% here. Shrinking makes handovers ten times as frequent, so the last column simulates 893 of its VMs
unshrunk (`waves simulate --round-trip-ms`).

| round trip | carried | pauses, ms: median, p99 | simulated, unshrunk |
| --- | ---: | --- | ---: |
| 2 ms | 95.1 | 42, 138 | |
| 10 ms | 94.0 | 51, 86 | 98.3 |
| 30 ms | 88.6 | 75, 141 | 96.2 |
| 10 ms, with 1% loss and 5 ms of jitter | 87.7 | 56, 119; none of 371 aborted | |

With a quarter of 100 source hosts at a third of their speed, five machines carried 93.3%. Five more power losses on all
schedulers, while one hosts' machine was ailing, each cost the outage and 7 to 10 s.

## A group of forty on four cores

`waves lab run DIR/sites/forty-group` ran once on each of ten 4-core virtual machines. Every promise held in all ten,
and the longest pauses were 131 to 289 ms ([journal](../large-switchovers.md#on-four-cores)).

## Hundreds of moves at once †

`waves lab run DIR/sites/six-hundred`, then `bench/lab-faults failovers OUT`, ran three times across nine 8-core
machines. Every promise held. With about 800 moves copying, a leader that was killed, frozen or cut off cost 1.3 to
2.5 s of link time, and no move started over. The ratios were 1.40 to 1.54, and the longest pause 133 ms
([journal](../runs/lab.md#failover-with-hundreds-of-moves)).

## The agent's compression and memory †

In `bench/compressor STREAM`, two cores compress 95% of what the library alone does on them
([journal](../compression-stage.md)). By `bench/agent-budgets`, an idle agent in a lab holds 36 MiB. One that
moves guests one after another peaks at 100 MiB of private memory, and one with 30 streams open at 222 MiB
([journal](../agent-memory.md#an-agent-that-is-never-idle)).

## A lone libvirt guest †

Ten small emulated guests with a qcow2 disk, moved one by one on four cores of a busy machine, paused for 79 ms at the median, and for
58 ms under bare QEMU ([journal](../others-acts.md#what-it-adds-to-a-pause)). `bench/qemu run OUT --only twins` times guests with no disk.

## The outside check

`checks/promises --scenario NAME --seed N` ran each of its 14 scenarios once, with seeds 301 to 314 and compression on.
Thirteen had an idle 4-core virtual machine each, and `machines` had five machines. Of their items 546 passed and two
failed: one reply of 48 bytes, held by a cut, landed 3.1 s after a budget was set to 0; and a report lacked the throttle
of an attempt whose agent was killed. The second is cured and the first is not ([journal](../outside-check.md)).

## The demo on two cores

`./waves demo` ran 26 times on twelve otherwise idle 2-core virtual machines, and took 36 to 102 s. Every promise held in
all 26, and the longest pause was 183 ms against a limit of 300. Under `taskset` on two cores of a busy 32-core machine it
held in ten runs of ten, with 167 ms at most ([journal](../turns.md#with-compression-the-hall-rests)).

## Not measured again

These benchmarks last ran before much of this release was written. Their figures are in the journal, each with its
commit, and should not be taken as current.

| what | command | earlier runs |
| --- | --- | --- |
| how close generated halls end to a lower bound; stale traffic data; shrunk nights | `bench/nights --shared DIR fresh large stale shrunk` | [nights](../runs/nights.md) |
| the plan's chatter | `bench/planner order` | [nights](../runs/nights.md#the-planner) |
| a whole hall on one machine | `bench/lab-faults hall` | [whole halls](../runs/whole-hall.md) |
| pauses under each fault | `bench/lab-faults` | [labs](../runs/lab.md) |
| real QEMU guests, predicted and measured | `bench/qemu` | [QEMU](../runs/qemu.md) |
| the schedulers at 90,000 VMs; commits, failovers and restarts | `bench/ten-times`, `bench/log`, `bench/start-up` | [servers](../runs/servers.md) |
| the API and the commands | `bench/api`, `bench/commands` | [servers](../runs/servers.md#the-api-and-the-commands) |
| streams at real rates, beside QEMU's own | `bench/real-rates` | [real rates](../real-rates.md) |
| an agent's memory | `bench/agent-budgets` | [servers](../runs/servers.md#the-agent) |
| against the baseline, commit 4560e08 | `bench/version` | [nights](../runs/nights.md#against-the-baseline) |
