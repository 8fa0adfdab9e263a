# One path for a channel, and what held fast streams back

CPU is in seconds a GiB. All guests were emulated, and all traffic crossed loopback. Unless stated, figures are from one virtual machine with 32 idle EPYC cores, and **each is a single run**.
Its memory had been touched once beforehand, for the reason under [page faults](#page-faults).

## The problem

[One thread for a channel](one-thread-streams.md) left four things open. An agent's first move was half as fast as its fifth, and nobody knew why. A main channel above 6 Gbps still used two pumps and a reader.
A destination's page faults seemed to cost a fast link 40% of its time. And a guest on multifd channels lost an attempt if it needed a throttle.

## The first move waited for a lock

The first guess was that the leader had cut a cold host's rate, and raised it only slowly. The agent's log ruled that out: the lease was whole, and mostly unused.

`bench/channels` was written to run both ends without QEMU, and to sample the stream's lock, which all channels share. It was held for nearly half of the time, at any rate. Each pump takes it five times for a frame.
A pump that found it taken spun for some microseconds and then slept, and waking a virtual core takes tens of them. So the channels queued behind each sleeper. The lock is held longest while its code is
still being profiled for the optimising compiler, and the agent's options kept it so for many GiB.

The table has the first four seconds under a lease of 36 Gbps. CPU is of the fourth, and includes the threads that stand in for QEMU. Each row changes only what it names.

| | Gbps in each second | CPU | % locked |
| --- | --- | ---: | ---: |
| before (6fdf9746), six channels | 10.9, 17.2, 21.2, 24.1 | 3.22 | 52 |
| one pump for a channel | 9.8, 14.2, 19.6, 21.0 | 3.41 | 45 |
| and **spinning twenty times as long** | 20.8, 32.4, 35.3, 35.9 | 3.07 | 66 |
| the same, on **three channels** | 31.1, 32.5, 35.4, 34.7 | 2.72 | 25 |
| the same, on six under a lease of 60 | 34.9, 42.7, 43.9, 41.9 | 4.16 | 53 |
| one pump, and **the optimising compiler as the JVM would use it** | 14.2, 26.8, 34.3, 36.1 | 2.87 | 27 |
| one pump, and only the first compiler | 17.8, 19.2, 20.3, 20.0 | 3.44 | 48 |
| one pump, which avoids a slow hypervisor for 2 ms and not 20 | 9.5, 15.2, 20.3, 23.6 | 3.26 | 49 |
| one pump, without a trial limit of one read on each frame | 11.4, 15.9, 20.0, 20.0 | 3.48 | 48 |

The three changes in bold were kept. The spin is now bounded by time, at 0.1 ms, and there is a channel for each 10 Gbps, which gives four here. [The outcome](#the-outcome) times them together.
Every row but the first and the last had the trial limit on frames. It gained nothing, and was dropped.

So the earlier decision to keep the optimising compiler from the streams was wrong. It had been judged by the first few GiB, and a host sends hundreds. A lab's agents keep the old options.

With QEMU, one guest of 3 GiB, and every byte compared:

| | Gbps in the first three moves | CPU, all processes |
| --- | --- | --- |
| one pump, six channels | 10.1, 16.9, 24.3 | 4.43, 4.17, 3.75 |
| and the long spin, only the first compiler, and 2 ms of avoiding | 25.5, 28.7, 29.0 | 3.92, 3.64, 3.62 |
| QEMU's multifd with TLS, four channels | 15.2 | 3.88 |

That is 1.7 to 1.9 of QEMU's rate, where the first move had 0.7. The CPU is 0.93 to 1.01 of QEMU's, which was cheaper on this machine than the 4.9 of earlier ones.

**What they cost.** An idle agent had 60 MB of its own after 40 s, against 58, with as many threads. Neither had a start-up cache. On four overloaded cores the long spin seemed to take about a tenth more CPU on four channels, within
a noise of a quarter. Yielding the core while spinning was no better there.

## One pump

A channel now has one pump and, on a short path, one connection. The pump reads the hypervisor itself at any rate. Only while a channel above 6 Gbps is 4 ms behind its lease does the channel's own thread
read for it. Frames then grow long, which has the destination use its second thread too. The two pumps are last in d6936a58.

| one channel | lease | Gbps in each second | CPU in the fourth |
| --- | ---: | --- | ---: |
| two pumps | 10 | 9.9, 10.0, 9.9, 10.0 | 1.99 |
| **one** | 10 | 9.6, 10.0, 10.0, 10.0 | 1.69 |
| two pumps | 24 | 15.4, 18.9, 21.0, 19.3 | 2.40 |
| one | 24 | 12.0, 12.8, 13.0, 13.6 | 2.11 |
| **one, with the optimising compiler** | 24 | 13.3, 17.5, 18.8, 19.7 | 1.64 |
| two multifd channels in place of one | 10 | 9.6, 10.0, 10.0, 10.0 | 2.54 |

So one pump reaches the old rate after three seconds, on a third less CPU. Two pumps were not tried with the optimising compiler, and might be faster still.

Reading the code also showed a stall, which is mended but has no test. When the channel's thread handed the reading back, the pump could be asleep, waiting for a full frame that nobody would read, for up to 20 ms.

## Page faults

They were mostly the test machine's. Filling 2 GiB of huge pages took 1.11 s a GiB the first time that the virtual machine used that memory, and 0.08 s the second time. So its own host's faults were thirteen times the kernel's.
A physical host with transparent huge pages pays only the smaller figure. A nested host, or one without huge pages, pays more.

| option | verdict |
| --- | --- |
| `process_madvise`, or writing to QEMU's memory | The kernel does not populate another process by the first. The second would race with the stream, and both need privileges that the agent lacks. |
| **setting `prealloc` on the memory's backend, before QEMU listens** | `Preallocation`. It is all or nothing, so the source says how much is resident, and a guest with less than 95% is left alone. |
| `<allocation mode='immediate'/>` in the arriving definition, under libvirt | Not built. It would stay in the live definition, and inflate a guest that had ballooned by its next move. libvirt lets nobody use the monitor of a QEMU that is receiving. |

`bench/full-link --guests 16 --gib 2 --budget 28 --stream 10`, with one pump and without the three changes above:

| % of the limit | with preallocation | without |
| --- | ---: | ---: |
| time over the limit | 1.244 | 1.226 |
| before the first lease | 5.1 | 4.2 |
| kept back for bytes in flight | 3.6 | 2.2 |
| leased and unused: the first 5 s; near a stop; otherwise | 6.9; 3.0; 3.1 | 6.9; 2.7; 2.5 |
| the tail | 0.5 | 2.0 |
| the median second, % of the budget | 86 | 87 |

**So on memory that has been used before, it gains nothing,** and it delays the first byte by 0.09 s. Without huge pages it was no faster either: 1.430 against 1.435. There it cut the unused leases from 31% to 22%, but its run had two cores' time stolen, and the other none.
It was kept for a while for nested hosts, and has since been deleted: b41f9d86 is the last release with it. The only evidence for those is the earlier pair of runs on untouched memory, where
QEMU's same preallocation took the ratio from 1.586 to 1.178. A run on untouched memory with `Preallocation` took 3.6 of the limit, with a quarter of the cores' time stolen, and migrations often waited to be prepared. Its partner without did not finish in time.

## A throttle on several channels

The watchdog's relay kept one socket from blocking, and the need for a throttle is known only after the destination listens for several. So the relay now carries each channel on a thread of its own.
A stall of any one gives the copy up and drains them all. A throttled copy that has stood still is followed by one on a single channel, since multifd's syncs need more of a lease than one channel's empty sections do.
The relay copies each byte once more. Its rate was not measured.
A guest that wrote 300 MB/s moved so under a budget of 1.5 Gbps, with every byte right and a pause of 61 ms. On four overloaded cores the same move paused for 310 ms, against a limit of 300, which was not traced.
A throttle that the leader had not foreseen still costs an attempt, on one channel or several.

A model-run tester killed and froze agents, daemons, the leader and the watchdog in four labs with multifd under libvirt, and the audit found no promise broken. A killed watchdog gave the operator an exception's name as the reason, which
has been mended without a test. Two small faults remain. Several channels' handshakes share one small allowance, so a lane may log a failure and dial again. And a stall that was the destination's fault also leaves the guest on one channel.

## The outcome

This is 2cc871f6 with QEMU, on another such machine. [The list of earlier figures](runs/earlier-figures.md#streams-at-real-rates) has the runs, in which QEMU's own multifd with TLS ran straight after `waves`.
The old build was not run on that machine, so the column for it has the figures of earlier machines.

| | before | now | aim | what stands in the way |
| --- | --- | --- | --- | --- |
| one guest's rate over QEMU's: first move; the next four | 0.9 to 1.0; 1.4 to 2.2 | 1.7; 1.9 to 2.0 | 2 | A move lasts about a second. The aim's four cores a side were not tried. |
| CPU over QEMU's, under a lease of 36 Gbps | 0.73 to 0.95 | **0.83 to 1.05** | 0.5 | Both QEMUs take 0.9 to 1.0. Half of 4.2 would leave the agents 1.1, which the sockets and the cipher alone pass. Spinning and compiling add to the first moves. |
| four guests' rate over QEMU's | 0.7 to 1.0 | **0.9 to 1.1** | 1.5 | The leases allowed 72 Gbps, and the streams carried 45. That was not traced. |
| the median second of a budget of 28 | 83%, or 91% preallocated | **88%** | 98% | Cold code in the first seconds, a margin of 20 ms, and a handover every 0.6 s. |
| the same at a round trip of 30 ms | 80% | **69%**, while CPU was stolen | 95% | One pump now serves all of a channel's connections. [Three later pairs of runs](#one-pump-on-a-long-path) show little or no loss by that. |
| compressed bytes for each CPU second, over QEMU's with zstd | 0.73 to 0.77, on one channel | **0.52 to 0.59**, on two | 1.2 | Nothing was changed for it, and one channel was not timed again. With multifd a batch is only one read. |
| `bench/full-link` | 1.068 to 1.079 | **1.072** | 1.05 | See [the third table](where-the-time-goes.md#the-third-table). |

So the first move is more than twice as fast, and no CPU was saved. Lending pages to the kernel might save a tenth. It was not built, since a block that is reused too early would corrupt a guest silently.
The lab of 893 VMs was not timed again.

## One pump on a long path

`bench/full-link --guests 16 --gib 2 --budget 28 --stream 10 --rtt 30 --preallocate` ran in turns on 32 idle cores, with emulated guests.

| | 6fdf9746, two pumps | 3b643f87, one pump |
| --- | --- | --- |
| the median second's share of the budget, % | 73, 81, 79 | 79, 80, 77 |
| time over the limit | 2.12, 1.38, 1.36 | 1.39, 1.35, 1.50 |

The first run was on memory that the machine had never used. It aborted two attempts, and paused a guest for 339 ms. The ranges overlap, so the 69% above was probably the stolen CPU.
The last run of the newer build lost 15% in its tail, which was not traced.
