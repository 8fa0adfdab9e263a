# Where the time goes

The main job is to empty a hall. This entry measures where its time goes, beside the least time that the hardware allows.

## The question for a larger machine

The last run of the whole reference hall was several releases ago, and no run had recorded the phases of each host, or
what the links waited for. Its 990 agents need about 50 GiB and 32 cores that run nothing else. One such machine answers this.

## How it is measured

```sh
bench/lab-night DIR/sites/kestrel OUT --hosts all --span 60 --shrink 10 --schedulers 5 --scale 128
bench/time-table OUT/lab
bench/full-link
```

**The limit** is the time that the links' budgets need to carry each VM's memory once. The links bind in both halls: the
processors, the disks and the hosts' ports all have capacity left. Neither hall compresses.

| | the reference hall | 16 real guests |
| --- | --- | --- |
| real | 5 schedulers and 990 agents, with TLS, the Raft log, and real time for every lease and pause | 3 schedulers, 8 agents, 32 QEMUs and every byte, compared afterwards |
| scaled | each VM has a tenth of its memory, so the real evacuation takes five hours. One real byte stands for 128 | nothing |
| emulated | guests are stand-ins, and four relays are the 40 Gbps links | the guests' processors, and loopback is the link |
| the limit | 24.1 TB at 4 x 28 Gbps | 16 GiB at 5.6 Gbps |

Each ran on one virtual machine with 32 EPYC cores and 64 GiB. The hypervisors and the links record their own times and bytes.
With `WAVES_TRACE_LEASES=1` the leader logs each change of a lease, and the kernel's counters give the processors' and the disks' time.

## The first table

One run each, at 7056fe7e.

| | the reference hall | 16 real guests |
| --- | ---: | ---: |
| **The evacuation** | | |
| VMs moved; source hosts | 9,000; 600 | 16; 4 |
| time, s | 1,874.1 | 26.2 |
| the limit, s | 1,723.0 | 24.5 |
| time over the limit | 1.088 | 1.068 |
| attempts aborted | 29 | 0 |
| fullest second, % of its budget | 99.8 | 99.5 |
| **Seconds until half, 90% and the last of the hosts reached a phase** | | |
| its first VM is admitted | 88.9, 271.7, 632.7 | 0.0, 0.4, 0.4 |
| its last VM is admitted | 1,769.1, 1,854.5, 1,868.5 | 17.2, 19.6, 19.6 |
| its last VM begins pre-copy | 1,769.3, 1,854.5, 1,868.5 | 19.0, 21.5, 21.5 |
| its last VM has ended pre-copy | 1,772.9, 1,860.8, 1,874.1 | 25.5, 26.2, 26.2 |
| its last VM runs at its destination | 1,772.9, 1,860.9, 1,874.1 | 25.5, 26.2, 26.2 |
| its last copy is dropped | 1,772.9, 1,861.1, 1,874.2 | 25.6, 26.2, 26.2 |
| the long tail, from 90% to the last | 13.3 | 0.0 |
| single VMs run at their destinations | 939.3, 1,669.2, 1,874.1 | 14.3, 26.2, 26.2 |
| **Single migrations: median, slowest 1%** | | |
| from admission to the first lease, s | 0.08, 3.69 | 1.90, 4.44 |
| from the first lease until it runs, s | 3.21, 16.74 | 4.76, 6.84 |
| pause, ms | 37, 140 | 28, 50 |
| **The source hosts' time until 90% had finished, %** | | |
| switching a guest over | 0.1 | 0.7 |
| sending | 2.1 | 70.7 |
| waiting for a rate, with a migration prepared | 1.5 | 21.0 |
| waiting for a migration to be prepared | 0.0 | 1.7 |
| waiting for its turn on the links | 89.9 | 3.0 |
| finished | 6.5 | 2.8 |
| **The machine's time until then** | | |
| cores | 32 | 32 |
| cores computing; idle; taken by the machine's host | 10.0; 18.6; 3.5 | 5.5; 26.3; 0.1 |
| cores of schedulers; agents; hypervisors; emulated links | 1.6; 7.3; 0.6; 0.8 | 0.5; 3.0; 2.3; 0.0 |
| % of the time that a thread waited for a core; for a disk | 8.6; 0.6 | 1.0; 0.0 |
| % of the time that the busiest disk worked | 10.1 | 0.8 |
| **The links' time, % of the limit** | | |
| memory, once | 100.0 | 100.0 |
| pages sent again, and aborted copies | 3.7 | 1.2 |
| frames, TLS and packets, less what compression saved | 0.3 | 0.4 |
| before the first lease | 0.1 | 1.7 |
| left to tenants, or no leader | 0.0 | 0.0 |
| kept back for bytes in flight | 1.6 | 0.8 |
| no migration could take it | 0.0 | 0.1 |
| waiting to change hands | 1.0 | 0.1 |
| leased and unused: the first 5 s | 0.0 | 0.6 |
| leased and unused: within 0.1 s of a stop | 1.0 | 0.7 |
| leased and unused: otherwise | 0.9 | 0.4 |
| the tail: too few VMs were left | 0.3 | 0.9 |
| the lanes' margin, ms: median, widest | 5, 50 | 6, 9 |
| **The last hosts, and the last VM of each** | | |
| host 1 from the end | waited 1,860.8 s with the links 96% full; sent 13.0 GiB in 13.3 s; attempts: 2 | waited 21.5 s with the links 95% full; sent 1.0 GiB in 4.7 s; attempts: 1 |
| host 2 from the end | waited 1,865.6 s with the links 96% full; sent 1.6 GiB in 5.0 s; attempts: 2 | waited 21.0 s with the links 95% full; sent 1.0 GiB in 5.2 s; attempts: 1 |
| host 3 from the end | waited 1,866.5 s with the links 96% full; sent 1.7 GiB in 3.4 s; attempts: 1 | waited 18.7 s with the links 95% full; sent 1.0 GiB in 6.8 s; attempts: 1 |
| % of the budget carried in the long tail | 59.4 | 0.1 |

The machine's host took 3.5 cores on average from the reference hall, and up to 8.7 in some minutes. The audit found eight of its nine
promises held. **It found `one-host` broken by one pause of 372 ms**, against a limit of 300, in a minute in which 7.8 cores were taken.

On a second machine of the same size, real guests did worse, and much worse at the limits:

| % of the limit | `bench/full-link`, three runs | 24 guests of 2 GiB at 28 Gbps, two runs | 16 guests beside 64 busy loops |
| --- | ---: | ---: | ---: |
| time over the limit | 1.110, 1.104, 1.100 | 1.647, 1.247 | 1.546 |
| pages sent again, and aborted copies | 1.2 | 0.4, 0.3 | 13.7 |
| before the first lease | 2.3 to 2.9 | 4.1 | 5.2 |
| kept back for bytes in flight | 1.0 to 1.2 | 16.0, 5.2 | 15.0 |
| no migration could take it | 0.1 | 9.1, 0.5 | 0.6 |
| leased and unused: the first 5 s | 0.9 to 1.4 | 21.4, 6.6 | 3.4 |
| leased and unused: within 0.1 s of a stop | 1.3 to 1.4 | 5.3, 4.2 | 3.4 |
| leased and unused: otherwise | 0.3 to 0.5 | 7.2, 1.9 | 10.4 |
| the tail | 1.5 to 2.0 | 0.4, 1.1 | 1.5 |

## What it shows

- **Hosts wait, and for the links.** In the reference hall a source host sends for 2% of the time and waits for its turn for 90%.
  The links were 96% full meanwhile, so the waiting is the hardware's. Only fewer bytes would gain much: compression and references do that.
- **The last hosts were last because others went first.** None was slow. Two of the last three VMs had also been aborted once. The tail costs 0.3%.
- **Coordination costs the reference hall 4.5%**: margins 1.6, rates that change hands 2.0, and leases that stalled agents forgo 0.9.
  Handovers cost a fixed time for each migration, so with the VMs' full memory their share would be a tenth of this.
- **A short evacuation pays for its start and its tail**, 2.6 to 4.9% together, and about 1% more for handovers.
- **Where the CPU is short, the margin doubles the loss.** Streams that cannot fill their leases widen it to 50 ms, which costs 13% of the link.

## What was changed

Single runs of `bench/full-link` vary by about 0.02, so each change is judged by the row of the table that it aims at. The first two
columns took turns on 32 idle cores, and both have the rewritten streams. The third is from a later hour on such a machine.

| % of the limit | before, at 969fbb69 | the first versions of all five changes | as they were kept, after 79e06cd6 |
| --- | ---: | ---: | ---: |
| time over the limit | 1.088, 1.102, 1.103 | 1.084, 1.073, 1.069 | 1.079, 1.068, 1.069 |
| before the first lease | 2.3 to 2.6 | 1.5 to 1.6 | 1.6 to 1.7 |
| leased and unused: the first 5 s | 1.0 to 1.2 | 0.6 to 0.7 | 0.8 to 1.3 |
| leased and unused: within 0.1 s of a stop | 1.4 to 1.6 | 0.8 to 1.0 | 0.9 to 1.0 |
| the tail | 0.5 to 1.9 | 0.3 to 0.8 | 0.3 to 0.4 |
| pages sent again | 1.2 | 1.4 | 1.3 to 1.4 |
| beside 64 busy loops, one run: time over the limit; aborts | 1.507; 3 | 1.218; 0 | 1.209; 0 |
| 24 guests of 2 GiB at 28 Gbps, one run | 1.681 | 1.351 | 1.586 |

**The start.** A destination with no guests had never run its driver. A log of loaded classes showed 760 of them between its first
admission and its first stream, 570 of which were Jackson's. The agent now loads them in the background when it starts (`DriverWarmUp`).
What is left is the plan, QEMU's own start, and about 110 ms in which the source's QEMU is first set up.

**Handovers.** The next migration's QEMU took 40 to 60 ms to give its first page, and began only once it had a rate.

| option | verdict |
| --- | --- |
| start every waiting migration's copy | Tried before this entry, with no clear gain. Its guests' writes are tracked for seconds longer. |
| give the next migration a sliver of the rate | Not built. The dispatcher would count it as begun, and rank a busy guest above the migrations that are sending. |
| **start one copy for each migration that ends within 0.15 s, and hide that from the dispatcher** | `Successors`. Groups, disks and guests that need a throttle are left out. |

The first version began 0.4 s ahead, and counted an ending migration again after its rate had been handed on. Some copies then waited for seconds.

**The tail.** Three streams fill the link, and the last of them ended a second apart even in the simulator. A migration counted as critical
only when it needed 95% of the time left, by a figure that could be 0.75 s old. The rule now allows for that delay, and in the last
ten seconds the longest migrations go first. That took the simulated `full-link` from 1.048 to 1.039.
The first version compared a parked migration's fresh figure with the stale ones of those that were sending, and on real guests it left a writer parked too long.
It also parked busy guests, which took `fourteen-hot` from 1.325 to 1.353. So it applies only while every guest under way writes under a tenth of its stream's rate.

**The margin.** It grew whenever lanes forwent more than it cost. Past 22 ms each millisecond costs 0.4% of the budget, and a stream that
lacks CPU gains little by it. A step past that is now a trial, which is undone unless the links then carry more. Beside 64 busy
loops the share that was kept back fell from 12.7 and 15.0% to 4.4 and 4.7%, and the leases that went unused did not grow.

**Copies thrown away.** Beside those busy loops, aborts then cost more than anything else: 7 to 20%. In all three of one run the whole
guest had arrived, and its source was ready after 159 to 165 ms. The leader gave up at 160 ms, while it waited for the last call's answer. An abort
then needs a commit and a resume, just as the switchover does. So a guest that has arrived now gets the 210 ms that a second attempt always had,
or less while commits or resumes are slow.

**What they cost.** Most simulated sites became a little slower, which **misses** the aim that none should. The simulator has no delay at a
copy's start, so an early start shows there only as pages sent again. That is the likely cause, but the changes were not simulated one by one,
and other work landed between the two builds.

| one run each | `kestrel` | `write-heavy` | `six-hundred` | `fourteen-hot` | `forty-group` | `chatty` | `huawei` |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| before | 1.0380 | 1.0903 | 1.1500 | 1.3251 | 1.0557 | 1.0387 | 1.0326 |
| after | 1.0384 | 1.0931 | 1.1513 | 1.3267 | 1.0548 | 1.0391 | 1.0330 |

Seeds 1 to 100 of `bench/faults` all passed afterwards.

### What failed

- **Routing as soon as a migration stands by**, so that its lanes open up to 0.5 s sooner. It moved the timing of two simulated tests onto
  weak spots of `HostRate`, and was taken out. Those weak spots remain. A trial of a second stream fails if no second migration is admitted in its
  three seconds. And a host that stalls while it holds a sliver of the rate is limited to part of that sliver, which once left two migrations at 170 MB/s for five seconds.
- **The guess that aborts came from guests stopped on a trickle.** A guest that waits for a slow log keeps 1% of its rate, and is stopped at that rate.
  It was so in one abort of three, and in about half on three overloaded cores. It was not changed.

## The second table

This is after the streams were rewritten to one thread for each channel. The reference hall ran with the first versions of the changes above, and the
other two after 79e06cd6. The third column is `bench/lab-night DIR/sites/kestrel-real OUT --hosts 60 --shrink 16 --schedulers 5 --scale 128`, with stand-in guests.

| | the reference hall | 16 real guests | 893 VMs that compress |
| --- | ---: | ---: | ---: |
| **The evacuation** | | | |
| VMs moved; source hosts | 9,000; 600 | 16; 4 | 893; 60 |
| time, s | 1,981.5 | 26.5 | 57.1 |
| the limit, s | 1,723.0 | 24.5 | 107.5 |
| time over the limit | 1.150 | 1.079 | 0.531 |
| attempts aborted | 85 | 0 | 0 |
| fullest second, % of its budget | 99.8 | 99.4 | 99.3 |
| **Seconds until half, 90% and the last of the hosts reached a phase** | | | |
| its first VM is admitted | 84.5, 259.4, 586.8 | 0.1, 0.4, 0.4 | 4.4, 9.2, 23.2 |
| its last VM is admitted | 1,864.8, 1,946.3, 1,965.2 | 17.7, 20.2, 20.2 | 46.4, 54.5, 55.8 |
| its last VM begins pre-copy | 1,864.8, 1,946.6, 1,965.6 | 19.4, 21.6, 21.6 | 46.6, 54.5, 55.8 |
| its last VM has ended pre-copy | 1,868.7, 1,954.2, 1,981.4 | 26.3, 26.4, 26.4 | 50.0, 56.6, 57.1 |
| its last VM runs at its destination | 1,868.8, 1,954.2, 1,981.5 | 26.4, 26.5, 26.5 | 50.0, 56.6, 57.1 |
| its last copy is dropped | 1,868.8, 1,954.4, 1,981.5 | 26.4, 26.5, 26.5 | 50.1, 56.6, 57.2 |
| the long tail, from 90% to the last | 27.3 | 0.0 | 0.5 |
| single VMs run at their destinations | 909.1, 1,766.8, 1,981.5 | 14.6, 26.5, 26.5 | 30.9, 51.4, 57.1 |
| **Single migrations: median, slowest 1%** | | | |
| from admission to the first lease, s | 0.08, 3.37 | 1.73, 4.79 | 0.13, 3.76 |
| from the first lease until it runs, s | 3.27, 21.02 | 5.01, 7.25 | 1.91, 7.22 |
| pause, ms | 41, 161 | 46, 70 | 34, 86 |
| **The source hosts' time until 90% had finished, %** | | | |
| switching a guest over | 0.1 | 1.2 | 1.1 |
| sending | 2.3 | 71.5 | 34.8 |
| waiting for a rate, with a migration prepared | 1.4 | 22.3 | 11.3 |
| waiting for a migration to be prepared | 0.0 | 1.4 | 0.1 |
| waiting for its turn on the links | 90.4 | 3.3 | 33.2 |
| finished | 5.9 | 0.3 | 19.5 |
| **The machine's time until then** | | | |
| cores | 32 | 32 | 32 |
| cores computing; idle; taken by the machine's host | 9.8; 16.8; 5.6 | 5.5; 26.2; 0.0 | 17.6; 12.6; 0.1 |
| cores of schedulers; agents; hypervisors; emulated links | 1.7; 7.1; 0.7; 0.7 | 0.6; 2.7; 2.0; 0.0 | 2.8; 12.8; 1.0; 1.5 |
| % of the time that a thread waited for a core; for a disk | 11.6; 0.7 | 10.2; 0.0 | 29.5; 0.5 |
| % of the time that the busiest disk worked | 12.4 | 0.5 | 13.7 |
| **The links' time, % of the limit** | | | |
| memory, once | 100.0 | 100.0 | 100.0 |
| pages sent again, and aborted copies | 4.8 | 1.4 | 2.5 |
| frames, TLS and packets, less what compression saved | 0.3 | 0.4 | -54.9 |
| before the first lease | 0.1 | 1.6 | 0.5 |
| left to tenants, or no leader | 0.0 | 0.0 | 0.0 |
| kept back for bytes in flight | 1.9 | 1.0 | 0.6 |
| no migration could take it | 2.3 | 0.1 | 1.5 |
| waiting to change hands | 1.1 | 0.3 | 0.8 |
| leased and unused: the first 5 s | 0.0 | 1.3 | 0.2 |
| leased and unused: within 0.1 s of a stop | 1.3 | 1.0 | 1.2 |
| leased and unused: otherwise | 2.5 | 0.5 | 0.0 |
| the tail: too few VMs were left | 0.8 | 0.3 | 0.7 |
| the lanes' margin, ms: median, widest | 7, 37 | 7, 12 | 5, 14 |
| **The last hosts, and the last VM of each** | | | |
| host 1 from the end | waited 1,943.9 s with the links 92% full; sent 42.2 GiB in 37.6 s; attempts: 2 | waited 21.6 s with the links 94% full; sent 1.0 GiB in 4.9 s; attempts: 1 | waited 53.5 s with the links 90% full; sent 2.0 GiB in 3.7 s; attempts: 1 |
| host 2 from the end | waited 1,963.6 s with the links 92% full; sent 1.6 GiB in 3.1 s; attempts: 1 | waited 21.3 s with the links 94% full; sent 1.0 GiB in 5.1 s; attempts: 1 | waited 54.6 s with the links 91% full; sent 2.0 GiB in 2.6 s; attempts: 1 |
| host 3 from the end | waited 1,954.6 s with the links 92% full; sent 7.0 GiB in 12.0 s; attempts: 1 | waited 19.4 s with the links 94% full; sent 1.1 GiB in 7.0 s; attempts: 1 | waited 54.4 s with the links 91% full; sent 2.1 GiB in 2.4 s; attempts: 1 |
| % of the budget carried in the long tail | 45.4 | 0.0 | 15.8 |

**The reference hall's run does not compare with the first.** For six minutes the machine's host took 8 to 20 of its 32 cores. Of the 85 aborts, 83 fell in five
minutes there, and commits took up to 535 ms. **Three pauses of 307 to 313 ms broke `one-host`** in those minutes. Whether the longer time for
the last call had a part in them was not traced. Before that, the two runs were level: 4,810 VMs had moved after 1,004 s, against 4,839. So no gain is shown for this hall.

## What stands in the way

| aim | measured | what stands in the way |
| --- | --- | --- |
| 16 real guests in 1.05 of the limit | **missed**: 1.068 to 1.079 | Pages sent again and frames take 1.7%, and the margin that the budget's promise needs 0.7. The start takes 2.4 with the first seconds: 0.4 s to plan and to start a QEMU, and code that is cold. Each stop still idles its rate for about 40 ms, which is 1.0. |
| 1.25 beside twice as many busy loops as cores | met: 1.209 and 1.218 | |
| 28 Gbps used to 98% | **missed**: the median second had 83%, or 91% with `--preallocate` | The destination's page faults. With `--preallocate` the time fell from 1.586 to 1.178 of the limit, and unused leases from 44.5% to 8.7. The rest is cold code, a margin of 18 ms, and a handover every 0.6 s. |
| 95% of it at a round trip of 30 ms | **missed**: 80%, with `--preallocate` | Allowances for that round trip and a margin of 29 ms keep back 7.6% of the limit, and 16.8% is leased and unused. The relay that adds the delay shares the cores. |
| 893 VMs in 0.51, with the slowest 1% of pauses under 80 ms | **missed**: 0.531, and 86 ms | The bytes alone take 0.476. Then 1.5% of the limit finds no migration that can take it, and 2.0 goes to handovers. |
| no second over a budget | met: 99.4% at most, also with the leader killed, which cost under a second | |

Fresh memory at the destination is the next thing to work on. A migration stands by for about two seconds before its first lease, in which its
QEMU could touch its memory. That has since been built. [Those faults were mostly the test machine's own](one-path.md#page-faults), and that entry has a later table for 28 Gbps.

## The third table

This is 2cc871f6, after [one pump for each channel](one-path.md). Each column is one run of `bench/full-link` on 32 EPYC cores, on memory that the machine had used before. No attempt was aborted.

| % of the limit | 16 guests at 5.6 Gbps | 24 of 2 GiB at 28 Gbps | the same at a round trip of 30 ms |
| --- | ---: | ---: | ---: |
| time over the limit | 1.072 | 1.223 | 1.555 |
| pages sent again; frames | 1.3; 0.4 | 0.4; 0.4 | 0.5; 0.5 |
| before the first lease | 1.9 | 3.6 | 3.5 |
| kept back for bytes in flight | 0.8 | 2.8 | 9.0 |
| no migration could take it; waiting to change hands | 0.2; 0.1 | 0.6; 0.9 | 0.7; 1.8 |
| leased and unused: the first 5 s | 0.8 | 6.8 | 11.8 |
| leased and unused: within 0.1 s of a stop | 0.8 | 3.5 | 5.0 |
| leased and unused: otherwise | 0.5 | 2.7 | 18.7 |
| the tail | 0.4 | 0.5 | 3.9 |
| fullest second, % of its budget | 99.5 | 97.2 | 84.9 |
| cores computing; taken by the machine's host | 5.2; 0.0 | 16.4; 0.6 | 16.8; 3.3 |

At 5.6 Gbps nothing has changed. At 28 Gbps the start and the first seconds are nearly half of the loss, which a longer evacuation would not notice. Handovers and the margin are the next things to work on.
