# One thread for a channel

CPU is in seconds a GiB. All guests were emulated, and all traffic crossed loopback. Figures are from 32 idle virtual EPYC cores unless stated. The same case varied by a quarter there from one minute to the next.

## The problem

Both agents took 2.4 to 3.1, and one stream stopped at 12 to 18 Gbps. A prototype with one blocking thread for each channel at each end took 0.9 to 1.2, on faster cores, where the sockets and the cipher
alone came to 0.65. It had no lease expiry, resending or return path.

## The design

A thread that blocks on its hypervisor cannot answer frames, send pings or reset a lane. A destination's slow disk would then pass for a dead link. With [multifd](multifd.md) it would be worse: a channel that QEMU
holds at a sync would keep the shared allowance, which the others need to reach that sync.

| option | verdict |
| --- | --- |
| purely blocking threads, as in the prototype | Not built, for those reasons. A lab's hundreds of slow streams also [need to share a thread](streams.md#six-hundred-streams). |
| hypervisors' channels that never block | Not built. Every layer between the stream and QEMU would need it, and some call libvirt or sync files. |
| **the connection's own thread calls the hypervisor, and is replaced if that takes over 2 ms** | Chosen. One timer watches all of an agent's pumps, and only while they make such calls. Each channel keeps a thread for the calls that are expected to block. |

So the pumps, the pacer and the format stayed, and an agent of the last release works with this one. With that came:

- **BoringSSL by tcnative,** which Ratis already brings, in place of Conscrypt. Its interface is marked internal, so an upgrade of Ratis may need `BoringTls` changed.
- **No copy at the destination.** A frame is decrypted into the block from which it is written. On a crowded machine that copy had been 11% of the destination's profile.
- **Frames of one read,** sent in bursts of 1.2 ms, with about one answer for each MiB.
- **Cubic or Reno in place of BBR,** until the path proves long or lossy. The prototype's study put BBR at 0.3.
- **No optimising compiler for the stream's Java,** which is 11% of the profile, where compiling it was 11 to 23% for the first several GiB. With only the first compiler, both agents took 2.6 in a second move, and with both 3.8.
- **A rehearsal of 64 MiB** as an agent starts.

Only the rows below were measured apart.

## Two pumps that take turns lost

The stream alone, between programs that only write and read the hypervisors' sockets. Each row is the second 3 s of one run, with the optimising compiler still at work.

| | lease, Gbps | Gbps | source | destination |
| --- | ---: | --- | --- | --- |
| before (01ca5cef) | 10 | 10.0, 10.0 | 1.50, 1.43 | 1.37, 1.32 |
| two pumps that take turns at the hypervisor (3b9c6f90, and no copy) | 10 | 9.8 | 1.68 | 1.40 |
| the same, with 2 MiB of socket from the hypervisor | 10 | 10.0 | 1.47 | 1.24 |
| **one pump** | 10 | 9.6 | 1.06 | 0.87 |
| one pump, in slower minutes, with other compiler options or that socket | 10 | 7.1 to 8.3 | 1.17 to 1.28 | 1.08 to 1.11 |
| before | 40 | 18.5 | 1.22 | 1.20 |
| two pumps that take turns | 40 | 10.8 | 1.62 | 1.35 |
| one pump | 40 | 10.5 | 0.98 | 0.84 |
| **four channels, with a pump each** | 40 | 28.5 | 1.07 | 1.00 |
| five | 40 | 21.0 | 1.62 | 1.30 |

The prototype's two threads had carried half as much again as its one, so the guess was that these would too. They carried no more than one, for 60% more CPU. The likely cause is that each finds the
hypervisor's socket just emptied by the other, and sleeps. So a main channel above 6 Gbps keeps its reader, its writer and long frames, and only channels with one pump do without hand-overs.
That includes the default stream of 10 Gbps. Two multifd channels would carry it more cheaply, but would cost an attempt to each guest that needs a throttle.

## Where the time goes

One pump at each end, in % of each agent's profile:

| | kernel | of which copies | of which waking a core | cipher | BoringSSL's copies | Java | the JVM, mostly compiling |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| source | 44 | 12 | 10 | 16 | 3 | 11 | 23 |
| destination | 48 | 16 | 12 | 20 | 6 | 11 | 13 |

So on these cores the kernel and the cipher alone take about 0.7 at each end, which is twice the roofline of the faster ones. Beyond that lie lent pages, TLS in the kernel, and a QEMU that shares its memory with the agent. None was tried here.

## The outcome, with QEMU

[The list of earlier figures](runs/earlier-figures.md#streams-at-real-rates) has the runs. Old and new took turns three times, but only one guest under a lease of 36 Gbps was in every turn.

| | before | now | aim |
| --- | --- | --- | --- |
| CPU over QEMU's, which took 4.9: one guest at 10 Gbps, warm | 0.73 | 0.59 to 0.70 | 0.5 |
| the same under a lease of 36 | 0.74 to 0.94 | 0.73 to 0.95 | 0.5 |
| one guest's rate over QEMU's 12.0: first move; second | 1.0 to 1.2; 1.0 to 1.4 | 0.9 to 1.0; 1.4 to 1.6 | 2 |
| its fifth move | not run | 1.9 to 2.2 | 2 |
| four guests' rate over QEMU's | 0.7 to 0.9, earlier | 0.7 to 1.0 | 1.5 |
| the median second of a budget of 28, while CPU was stolen | 58 to 67% | 41 to 85% | 98% |

So only a warm agent's one guest meets its aim, and a first move is no quicker than before. Three things stand in the way.

- **Each pump takes 1.1 s a GiB,** of which the kernel and the cipher are 0.7. Both QEMUs take 0.9, so half of QEMU's own 4.9 would leave the agents next to nothing beyond that 0.7.
- **The rate doubles from an agent's first move to its fifth.** Compiling explains only part of that, and the rest was not traced. A fullest second of 25.9 Gbps in four moves was at first taken for a limit of the leader's, but is only the guest's whole 3 GiB.
- **Threads are replaced even on idle cores,** where waking a virtual core can take over 2 ms. The channels' own threads then still do a tenth to a third of the reading.

A long path and a failover were not measured again on idle cores. Two first moves were mismeasured, at under 3 Gbps with a median second of 0, and are left out: they had 5% or more too many bytes, which fits
the meter having begun with the agents' rehearsals. The benchmarks now wait for those.

## An idle agent

With its start-up cache, it has 46 MB of its own, where it had 41, and as many threads. It had 50 until Netty's pool of buffers was turned off. Half of the rest is in the heap, and is probably the index of Ratis's jar.
The first version left that jar off the cache's class path, so no cache could be made.
