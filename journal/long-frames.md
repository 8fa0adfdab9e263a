# Long frames, and a native TLS

## The problem

Real agents carried 3 to 9 Gbps of a lease of 10, on 3.7 to 10.5 CPU seconds a GiB. Half of that was wake-ups, at eleven for each
frame of 65 KB ([real rates](real-rates.md)). All guests here were emulated, and every byte was compared.

## What was changed

| change | why |
| --- | --- |
| A fast lane's frame is 1.2 ms of its rate, up to 2 MiB | Each frame costs a timer, an answer and a wake-up of the reader. Lanes under 54 MB/s, and scaled ones, keep their frames. |
| It is sealed and written in parts of 256 KiB | Long frames had lost twice before, when each was encrypted whole and left the cache. The lease is checked before each part. |
| One connection up to 12 Gbps, and at most two pumps a stream | A long path's 18 connections had a thread each. |
| 2 MiB of socket towards the destination's QEMU | A batch then fits. |
| Conscrypt, on buffers outside the heap | It saves four copies, and the JDK's slow decryption in place. |
| `SO_RCVLOWAT` for the rest of a frame | No packet before the last can be answered. |

The pacer, the allowance and the format did not change. The first four went in together and were not measured apart.

| CPU seconds a GiB, in a loop | to seal | to open |
| --- | ---: | ---: |
| the JDK, AES-256: its first GiB; its fourth | 0.49; 0.14 | 0.59; 0.28 |
| the JDK with Corretto's cipher, AES-256 | 0.11 to 0.19 | 0.11 to 0.19 |
| Conscrypt 2.9.0, AES-128, outside the heap | 0.11 to 0.19 | 0.13 to 0.22 |

Corretto's was as quick, but wants arrays, and has one jar for each processor. Conscrypt 2.5.2 had been twice as slow.

| one guest of 3 GiB, five cores of a busy machine, three moves, profiled | Gbps | both agents' CPU |
| --- | --- | --- |
| the first four changes | 8.0, 8.5, 9.8 | 2.5, 2.5, 2.2 |
| and Conscrypt | 6.4, 9.7, 9.8 | 2.5, 2.0, 1.7 |
| and `SO_RCVLOWAT`, with tests running on the same cores | 4.2, 4.5, 9.0 | 2.8, 2.8, 2.4 |

So the last change has no clean figure. Waking the receiver fell from 27% to 20% of the sending pump's time in the kernel.
The usual compiler thresholds with a young generation of 16 MB showed no gain on 32 cores.

## On 32 idle cores

One series of each, with a guest of 4 GiB.

| | Gbps | CPU seconds a GiB, all processes | pause, ms |
| --- | --- | --- | --- |
| before (98aa4e0d) | 9.0, 9.7 | 6.9, 5.5 | 57, 37 |
| after (a82e78f7) | 8.7, 9.6, 9.7, 9.3, 9.8 | 3.6, 3.2, 3.2, 3.3, 2.8 | 58, 36, 31, 34, 30 |
| multifd with TLS | 13.8 | 4.3 | 283 |
| after, while the machine's CPU was being stolen | 5.8, 9.6, 9.7 | 4.8, 4.4, 4.1 | 111, 44, 60 |
| multifd, likewise | 10.8 | 5.5 | 345 |

So the agents' CPU has halved, and the rate has not risen. The aims were 9.7 Gbps in every move and half of multifd's CPU, and both are missed. The median second
even fell, from 9.98 in both old moves to between 9.2 and 9.99. That was not traced.

On five cores of a busy machine, a compressed move took 9.3 and 8.4 CPU seconds a GiB, and multifd with zstd 9.0 and 9.3. A guest that wrote 270 MB/s moved at 5.5 and
7.1 Gbps. Two moves under a lease of 200 Gbps had no abort. The demo's busy agents hold about 3 MiB more each, of 63.

Four guests were not measured on 32 cores: the benchmark ran out of time before its first move. On the five busy cores they carried 10.6 Gbps of a budget of 28. Under a
budget of 6 they carried 5.2 and 5.7, 5.0 through a failover, and 4.9 over a relayed round trip of 30 ms. No second passed 5.96.

## What is left

The roofline was put too low. In the second row's profile the kernel alone takes 1.0 s a GiB in the agents, the cipher 0.26, and the two QEMUs
0.65. That is 1.9, where multifd with TLS took 2.4 on those cores. Half of that cannot be reached while each byte crosses three sockets and QEMU's only one.

- The source's QEMU has a socket buffer of 208 KiB, so it and the reader wake each other about that often. Only a socket that the agent made and
  passed in could be larger. What it held would count in the pause of a slow stream. It was not built.
- The reader and the writer each hand their bytes to another core. One thread for both would need hypervisors' channels that never block.
- A first move is still slow, and four guests under a budget of 28 Gbps go as three and then one, at its stream's 10.
