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

## The manual's figures before b41f9d86

These sections are as the manual had them, so "newest" and "current" mean as of 50314dd8. "Measured at" names the commit that ran.
"Recorded at" names the commit that wrote the figure down, where the exact build was not noted.

### Simulated evacuations

A simulation runs on a virtual clock, so its figures do not depend on the machine. Each figure in the next two tables is from one run.

```sh
bench/nights --shared DIR targets           # the nine sites of the second table
waves simulate DIR/sites/SITE --out OUT     # any one site
```

These are the newest ratios:

| site | simulated ratio | recorded at | journal |
| --- | ---: | --- | --- |
| `kestrel-real` | 0.453 | e9db6a78 | [scarce cores](../scarce-cores.md#two-faults-that-hid-idle-cores) |
| `write-heavy-real` | 0.630 | e9db6a78 | the same |
| `kestrel-fast` | 0.587 | e9db6a78 | the same |
| `kestrel` | 1.0384 | 0e93299c | [where the time goes](../where-the-time-goes.md#what-was-changed) |
| `chatty` | 1.0391 | 0e93299c | the same |
| `write-heavy` | 1.0931 | 0e93299c | the same |
| `huawei` | 1.0330 | 0e93299c | the same |
| `forty-group` | 1.0548 | 0e93299c | the same |
| `fourteen-hot` | 1.3267 | 0e93299c | the same |
| `six-hundred` | 1.1513 | 0e93299c | the same |
| `fourteen-together` | 1.0534 | 3563f01d | [scarce cores](../scarce-cores.md#at-full-size) |
| `kestrel-wire` | 1.140 | 3563f01d | [room](../room.md#restless-tenants-behind-slow-counters) |

No schedule can beat 0.534 on `kestrel-fast`, or 1.10 on `kestrel-wire`. The p99 downtime of those two runs was 54 and 52 ms.

The other costs of an evacuation were last measured at a0c18d73, with random seed 1. In those runs every [promise](../../docs/promises.md) held, and no group was [staged](../../docs/concepts.md#groups-of-vms).
Throttle seconds are the time for which guests were slowed, weighted by the throttle. For example, 10 s at 50% counts as 5.

| site | memory sent, over memory moved | downtime, ms: median, p99 | chatter, TB | throttle seconds |
| --- | ---: | --- | ---: | ---: |
| `kestrel-real` | 1.020 | 30, 51 | 0.926 | 46 |
| `write-heavy-real` | 1.091 | 31, 61 | 2.722 | 633 |
| `kestrel` | 1.030 | 30, 50 | 2.011 | 1 |
| `chatty` | 1.030 | 30, 51 | 3.463 | 24 |
| `write-heavy` | 1.087 | 31, 60 | 3.282 | 426 |
| `huawei` | 1.025 | 29, 50 | 0.363 | 0 |
| `forty-group` | 1.038 | 28, 33 | 0.013 | 0 |
| `fourteen-hot` | 1.309 | 30, 32 | 0.0 | 0 |
| `fourteen-together` | 1.040 | 45, 46 | 0.0 | 596 |

#### With references

Where a page of memory is also on the guest's disk, `waves` can send a short [reference](../../docs/compression.md#references) to the disk in place of the page.
These two sites are `kestrel-real` with 36% of its memory on disk. The figures were recorded at a5ca7175.

```sh
waves simulate DIR/sites/SITE --out OUT --prepare 12h
```

| site | its disks | time to prepare | simulated ratio | checked by |
| --- | --- | ---: | ---: | --- |
| `kestrel-cached` | are on shared storage in the destination hall | 7.5 h | 0.262 | the replay |
| `kestrel-disks` | must move, and hold 655 TB | 8.7 h | 0.275 | the [audit](../../docs/testing.md#the-audit) |

#### With no traffic data

These halls have no true data on which VMs talk to each other, so `waves` learns that from [flow samples](../../docs/planner.md#chatter) alone.
The figures were recorded at 59f3462b, and the row with compression at a70d121d. The [journal](../flow-samples.md) also has generated halls, and what the samples cost.

```sh
bench/nights --shared DIR blind blind_compressed
```

| site | simulated ratio | chatter, TB |
| --- | ---: | ---: |
| `chatty-blind` | 1.039 | 3.3 |
| the same, with compression | 0.449 | 1.5 |
| `no-traffic` | 1.026 | 0.23 |
| `stale-traffic` | 1.025 | 0.18 |

#### Against a fixed number of moves

Other systems run a fixed number of migrations at once. KubeVirt's default is 5. The simulator can follow such a policy, which was measured at 794a97a.

```sh
waves simulate DIR/sites/SITE --out OUT --policy fixed:N --order app
```

| site | 5 at once: ratio | 5 at once: chatter, TB | 12 at once: ratio | 12 at once: chatter, TB |
| --- | ---: | ---: | ---: | ---: |
| `kestrel` | 2.326 | 32 | 1.048 | 15 |
| `chatty` | 2.520 | 263 | 2.116 | 246 |
| `write-heavy` | 2.320 | 26 | 1.156 | 14 |

In simulation, `waves` is 2.1 to 2.4 times as fast as five migrations at once. On `kestrel`, twelve at once come within 1% of `waves`, but cause seven times the chatter.
On `chatty`, twelve at once take twice as long as `waves`.

#### Troubled halls and seeded faults

`bench/troubled --seeds 94001-94500` simulates halls with dips in bandwidth, flapping links, busy spells, cached counters and wrong traffic data.
As recorded at a70d121d, `waves` emptied 499 of the 500 halls, and broke no promise. In the remaining hall a guest writes too fast, and no fixed number of migrations empties that hall either.

`bench/faults` [simulates small evacuations](../../docs/testing.md#searching-for-bugs-with-random-faults) with compression, random faults and an operator who gives every command.
The table has the newest search first. The journal lists [the trials that failed](../bugs/untraced-seeds.md).

| measured at | trials | failed |
| --- | ---: | ---: |
| 6fdf9746 | 3,600 | 9 |
| commits up to d39eb978 | 970 | 1 |
| 9758d54c | 3,500 | 3 |
| b2c4c446 | 7,014 | 10 |

#### Time to plan and to simulate

These are three runs on an idle 32-core AMD EPYC, measured at 069f0a53 ([journal](../planning-speed.md)).

| command | seconds |
| --- | --- |
| `waves plan DIR/sites/kestrel` | 2.46, 2.55, 2.44 |
| `waves plan`, on 90,000 VMs from `waves generate` | 7.0, 8.6, 8.0 |
| `waves simulate DIR/sites/kestrel --out OUT` | 61, 64, 70 |

On four busy cores, `waves plan` took 16 s for a region of 1,000,000 VMs. `waves simulate` played a quarter of that region's evacuation in 9 minutes, on 8 GiB. Both were recorded at 767e140e.

#### Dry runs and rebalancing

The figures of this section were recorded at 2738d141.

`bench/rebalance 101 106` rebalances 36 halls of 9,000 VMs, and compares the memory that it moves with a lower bound.
A host's distance is the difference between its load and the hall's mean load, in percentage points. A second rebalance moved nothing in any of the halls.

| how the hall was filled | halls | largest distance before | largest distance after | memory moved, over the bound |
| --- | ---: | --- | --- | --- |
| at random, host by host, with new hosts, or with hot spots | 24 | 32 to 67 | 10 or less | 1.00 to 1.08 |
| each host mostly with VMs of one flavour | 6 | 44 to 48 | 10 or less | 1.11 to 1.35 |
| by the generator | 4 | 14 to 63 | 10 or less | 1.03 to 1.16 |
| by the generator, on hosts of 256 to 1,024 GiB with equal cores | 2 | 40 and 69 | 21 and 22 | 1.6 and 1.7 |

`bench/rebalance time` times dry runs in a region of 100,000 VMs. It leaves out the network and the start of the `waves` command.
Each range is of three runs that followed a first run, on four cores of an overloaded machine.

| dry run | seconds |
| --- | --- |
| draining a host, or a rack at once or in a rolling drain | 0.2 to 0.8 |
| draining a hall of 9,100 VMs, in a rolling drain or into other halls | 0.8 to 2.6 |
| `rebalance --hall` | 0.5 to 0.9 |
| `rebalance` of all eleven halls | 4.3 to 6.7 |

The leader makes its decisions on one thread, the **decision thread**. These dry runs held that thread for 11 ms at most.
A scheduler's very first dry run took 1.3 s, of which 0.14 s was on that thread.

### On real guests

All guests in this part are QEMU guests under software emulation, and all their traffic stays on one machine.

#### A hall of real guests

`bench/full-link` empties a hall of 16 emulated guests of 1 GiB, on four hosts, over a link with a budget of 5.6 Gbps. The guests have no empty pages.
Every process is newly started, the link is loopback, and every byte is compared afterwards. Each row is one run on 32 idle EPYC cores. No second passed the budget.

| options of `bench/full-link` | guests | measured at | ratio | share of the budget used in the median second | longest downtime, ms |
| --- | --- | --- | ---: | ---: | ---: |
| none | emulated | 2cc871f6 | 1.072 | 98% | 67 |
| `--failover`, which kills the leader | emulated | after 79e06cd6 | 1.105 | 98% | 72 |
| `--crowd 64`, which adds 64 busy loops | emulated | after 79e06cd6 | 1.209 | 90% | 147 |
| `--guests 24 --gib 2 --budget 28 --stream 10` | emulated | 2cc871f6 | 1.223 | 88% | 90 |
| the same with `--rtt 30`, while three cores' time was stolen | emulated | 2cc871f6 | 1.555 | 69% | 132 |

Single runs vary by about 0.02. After 79e06cd6, three runs of the first row's emulated guests had ratios of 1.068, 1.069 and 1.079, and a longest downtime of 78 ms.

The runs at 2cc871f6 had memory that the test machine had used before. That favours them, because that virtual machine's first use of a page costs thirteen times as much.
For such nested hosts, the driver for bare QEMU [allocates a full guest's memory ahead](../../docs/hypervisors.md#memory-uefi-variables-and-tpms). On used memory, that showed no gain.
On untouched memory, with a quarter of the cores' time stolen, [one run](../one-path.md#page-faults) of emulated guests had a ratio of 3.6 with that allocation. The run without it did not finish in time.

`bench/time-table` shows where the time of a run went. It reads the trace that a scheduler logs when `WAVES_TRACE_LEASES=1` is set.
The journal has [that table](../where-the-time-goes.md#the-third-table) for the three runs at 2cc871f6.

#### Streams at real rates

`bench/real-rates CASE...` migrates emulated guests that have no empty pages, over loopback, and compares every byte. It can also migrate them with QEMU's own multifd, which sends on several channels at once.
All rows were measured at 2cc871f6, on one machine with 32 idle virtual EPYC cores whose memory had been used before ([journal](../one-path.md#the-outcome)).
An agent's first migration is its slowest, and is included.

The second column gives the settings that select each case. Add `gib=` for the guests' size and `runs=` for the number of runs, as in `bench/real-rates waves,stream=36,gib=3,runs=5`.

| what migrated, and how | case | runs | Gbps of memory | CPU seconds for each GiB, all processes | downtime, ms |
| --- | --- | ---: | --- | --- | --- |
| one idle emulated guest of 3 GiB, with `stream_gbps: 10` | `waves,stream=10` | 2 | 9.4, 9.7 | 4.1, 3.4 | 83, 41 |
| the same emulated guest, with `stream_gbps: 36` | `waves,stream=36` | 5 | 23.7, 26.5, 28.0, 26.9, 28.0 | 4.4, 4.2, 3.6, 3.7, 3.5 | 42 to 76 |
| the same emulated guest, by multifd with TLS and no limit | `qemu` | 3 | 14.4, 13.9, 13.9 | 4.2, 4.2, 4.3 | 262 to 349 |
| four emulated guests of 2 GiB, with no budget and streams of 18 Gbps | `waves,guests=4,stream=18` | 3 | 34.4, 40.4, 41.7 | 4.9, 4.8, 4.7 | 61 to 84 |
| the same emulated guests, by multifd with TLS | `qemu,guests=4` | 1 | 38.5 | 5.5 | 298 |
| one emulated guest of 2 GiB, compressed on four cores, on two channels | `waves,zstd=1`, with a `stream=` that gives two channels | 2 | 7.7, 8.7 | 11.1, 9.7 | 55, 54 |
| one emulated guest, by multifd with TLS and zstd at level 1 | `qemu,zstd=1` | 1 | 8.0 | 5.7 | 75 |

So with these emulated guests, `waves` moves one guest 1.7 to 2.0 times as fast as multifd, and four guests at about multifd's rate. With compression, it uses more CPU than multifd does.

On that machine, one channel carries 13 to 20 Gbps. If `stream_gbps` and both hosts' ports are above 12 Gbps, a guest gets one multifd channel for each 10 Gbps, up to eight.
All of a guest's channels share the same [leases](../../docs/concepts.md#the-parts-of-a-cluster). A guest keeps one channel in the following cases, which plans do not know of:

- It boots by UEFI.
- Its disks move with it.
- It has an index for references.
- It is paused.
- It runs under QEMU before 10.0, has a machine type before 8.1, or is not an x86 guest.

#### Copying a disk between Ceph clusters

`bench/ceph-seeding --gbps N` copies one RBD disk of a running, emulated guest from one Ceph cluster to another. Each cluster had one OSD, in memory, and the runs had 10 or 12 idle cores.
The figures were recorded at 90e29664 ([journal](../ceph-moves.md#the-rate-of-seeding)). `rbd bench` wrote 430 to 810 MB/s to the same pool, but the copy was much slower. It nearly fills a link of 1 Gbps, and does not fill a faster one.

| `--gbps` | guest | rate allowed, MB/s | rate of each run, MB/s |
| ---: | --- | ---: | --- |
| 1 | emulated | 125 | 111, 108, 116 |
| 2.5 | emulated | 312 | 142, 185, 124 |
| 10 | emulated | 1,250 | 171, 118, and one run that was cut off at 95 s for a reason that was not found |

### On real processes

These runs have real schedulers and agents, but stand-ins for the guests, as in a [lab](../../docs/testing.md#the-lab). They ran on AMD EPYC virtual machines that shared their processors with other work.

The journal also has stress tests of [sick leaders and dead destinations](../sick-nodes.md), and of [a client that floods the API](../api-floods.md). Their figures are not repeated here, because those entries give no command for them.

#### A whole hall

This command empties all of `kestrel`, with 990 agents and five schedulers on one machine of 32 cores. Each VM has a tenth of its memory, and one real byte stands for 128.

```sh
bench/lab-night DIR/sites/kestrel OUT --hosts all --span 60 --shrink 10 --schedulers 5 --scale 128
```

| build | cores stolen, on average | time, s | ratio | attempts aborted | downtime, ms: median, p99 | downtimes past the limit of 300 ms |
| --- | ---: | ---: | ---: | ---: | --- | --- |
| the newer run, recorded at 0e93299c | 5.6 | 1,981.5 | 1.150 | 85 | 41, 161 | three, of 307 to 313 ms |
| measured at 7056fe7e | 3.5 | 1,874.1 | 1.088 | 29 | 37, 140 | one, of 372 ms |

**Both runs broke the promise `one-host`** by those downtimes, in minutes in which many cores were stolen. The newer run lost 8 to 20 cores for six minutes, so the two runs do not compare
([journal](../where-the-time-goes.md#the-second-table)).

#### Against the previous release

These runs move 893 VMs whose memory compresses, on 32 cores. The newest is a single run, measured after 79e06cd6:

```sh
bench/lab-night DIR/sites/kestrel-real OUT --hosts 60 --shrink 16 --schedulers 5 --scale 128
```

It took 57.1 s, which is a ratio of 0.531, and aborted no attempt. The median downtime was 34 ms, and the p99 was 86 ms.

No other release ran beside it. The last comparison is of 1225d53d with the release before it, f16facc3. The two builds took turns three times, on cores that ran nothing else.
Every promise held, and no attempt was aborted.

```sh
bench/cut-site DIR/sites/kestrel-real CUT --hosts 60
waves lab run CUT --out OUT --shrink 16 --schedulers 5 --scale 128
```

| measured at | time, s | ratio | median downtime, ms | p99 downtime, ms | CPU seconds, whole lab |
| --- | --- | --- | --- | --- | --- |
| 1225d53d | 58.3, 56.8, 57.4 | 0.542, 0.528, 0.534 | 44, 36, 37 | 112, 105, 96 | 1,438 to 1,490 |
| f16facc3 | 59.5, 61.0, 58.5 | 0.554, 0.567, 0.544 | 47, 47, 39 | 141, 161, 145 | 1,624 to 1,705 |

One or two cores were stolen from the first two runs of f16facc3, and from the first run of 1225d53d. In the last pair of runs, which was calm, the evacuation was 2% shorter at 1225d53d.
With 8 to 12 cores stolen, [earlier builds](#on-a-busy-machine) had ratios of 0.64 to 1.15.

#### A region

These benchmarks empty one hall of a large region, while 25 drains run and VMs come and go. Their guests exist only as arithmetic. Figures in bold miss their aim.
"Link time lost" is the number of seconds of full links that a fault cost.

#### At 100,000 VMs

```sh
REGION=100000,1800 PHASE_S=8 bench/ten-times --region
```

The region has 100,000 VMs and 1,800 agents, and the hall has 9,000 of those VMs. Each of three runs at 178fc311 had 16 cores of an otherwise idle machine,
while release 7eb84657 ran on the other 16 ([journal](../heavy-commands.md#figures)).

| what was measured | aim | 178fc311 | release 7eb84657 |
| --- | --- | --- | --- |
| the [decision thread's](#dry-runs-and-rebalancing) longest piece of work before the first fault, s | 0.2 | **0.57, 0.30, 0.33** | 2.95, 2.54, 2.89 |
| from `evacuate` to its answer, s | 3 | 1.6, 1.4, 1.7 | 1.4, 1.4, 1.7 |
| from that answer to full links, s | 1 | 0.77, 0.87, **1.04** | 1.37, 1.55, 1.00 |
| link time lost when the leader is frozen for 5 s, s | 3 | 1.8, 1.7, 1.8 | 2.3, 1.5, 1.8 |
| link time lost when the leader is killed, s | 3 | 0.7, 0.8, 0.8 | 0.8, 0.7, 0.8 |
| from the first `survey` to its answer, s | | 5.7, 4.9, 5.5 | 4.9, 4.4, 5.1 |
| the slowest later `survey`, s | 2 | 1.2, 0.8, 1.0 | 1.4, 1.1, 1.4 |
| `status` during the evacuation, p99, ms | 25 | **104, 89, 129** | 86, 83, 91 |
| `why` during the evacuation, p99, ms | 25 | **55, 43, 83** | 83, 94, 59 |
| median downtime during the evacuation, ms | | 11, 9, 13 | 12, 10, 12 |
| longest downtime while followers restart, ms | 300 | 32, 86, 59 | 23, 30, 86 |
| longest downtime during later surveys, ms | 300 | 294, 124, 30 | 25, 57, 51 |
| longest downtime while 512 agents come back, ms | 300 | 17, 17, **638** | 190, 14, 67 |

Two figures at 178fc311 were worse outside the spans that the table covers. In the first 8 s after `evacuate`, the p99 of `status` was 138 to 201 ms.
After a failover, the new leader's decision thread once worked for 1.4 s without a break.

#### At 1,000,000 VMs

```sh
PHASE_S=16 bench/ten-times --region
```

The region has 1,000,000 VMs and 18,000 agents. These three runs had seven virtual machines, whose shared processors and network tunnels vary in speed.
They were recorded at 722f95f4 ([journal](../region-across-machines.md)). The later fixes for the frozen leader and the long downtimes have not been timed on separate machines.
A figure is "untimed" where a slow recovery ran into the next fault.

| what was measured | aim | three runs |
| --- | --- | --- |
| `status` in the first phase, p99, ms | 50 | **625, 1,509, 261** |
| `status` in the second phase, p99, ms | 50 | **419, 167, 233** |
| `why` in the first phase, p99, ms | 50 | **225, 600, 177** |
| `why` in the second phase, p99, ms | 50 | **283, 147, 189** |
| from the slowest urgent drain to its first byte, s | 2 | 0.25, 0.38, 0.28 |
| from the answer to `evacuate` to full links, s | 5 | 0.9, 0.9, 0.7 |
| link time lost when the leader is killed, s | 3 | 2.3, 2.4, untimed |
| link time lost when the leader is frozen for 5 s, s | 3 | **23**, untimed, **over 43** |
| cores that the leader uses | 4 | 3.9, **4.1**, 3.3 |
| cores that a follower uses | 1 | 0.5 |
| the leader's memory, GiB | 12 | 8.3, 8.3, 7.9 |
| the first `survey`, s | 60 | 48, 53, 50 |
| the slowest later `survey`, s | 5 | **6.6, 7.1, 8.4** |
| until a scheduler that starts on an empty disk has all agents, s | 90 | 52, 56, untimed |
| longest downtime while 5,000 agents return and followers restart, s | no increase | **1.1, 13.2, 2.1** |

A later build did worse at this size. Its links were full only 10 s after `evacuate`, and its decision thread worked for 7 to 8.5 s without a break.
[Both causes were addressed](../heavy-commands.md#the-two-causes), but the result has been timed only at 100,000 VMs.

By extrapolation, 50,000 idle agents take one core of a follower. On three crowded cores, the commands `survey` and `evacuate` took 155 and 70 s, as recorded at 4afdb7ad.
