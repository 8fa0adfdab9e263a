# The levels of zstd

## The problem

A compressed move took 9.2 CPU seconds a GiB, against 7.8 for QEMU's multifd with zstd at level 3. zstd itself took 6.6 of that, so no change around it could close the gap.

## The options

A study timed the library alone, on a crowded machine. Cells are the percentage left, and CPU seconds a GiB to compress and to decompress.

| level, in blocks of 256 KiB | programs and text | a JVM's memory |
| --- | --- | --- |
| lz4 | 40.0; 1.8, 0.3 | 34.0; 1.6, 0.3 |
| -5 | 41.3; 2.0, 0.6 | 32.6; 1.2, 0.5 |
| -3 | 37.4; 2.3, 0.7 | 29.0; 1.2, 0.5 |
| **1** | 30.1; 2.8, 0.9 | 23.3; 1.6, 0.7 |
| 3 | 28.4; 3.4, 0.8 | 22.6; 2.5, 0.8 |
| 3, in blocks of 2 MiB, as before | 27.2; 4.3, 0.9 | 22.1; 3.3, 0.7 |

Level 1 is now the usual effort. Cores that fall short mix in level -3, which spares 9 to 23% more bytes for each second of a core. Spare cores go first to level 3 and then to level 6.
With only levels 1 and 6, a host whose cores just sufficed for level 3 would have sent about 8% more than before.

## The outcome

One emulated guest of 2 GiB, on four of 32 idle cores, beside QEMU's multifd with TLS at the same level:

| | Gbps | CPU seconds a GiB, all processes | of which zstd's threads |
| --- | --- | --- | --- |
| `waves`, a first and a second move | 9.1, 9.2 | 7.3, 6.9 | 4.7, 4.6 |
| QEMU, level 1 | 8.4 | 5.3 | |

So the rate for each core is a third better than before, but only 0.77 of QEMU's at the same level, where the aim was 1.2. Both run the same library, which is most of QEMU's cost, so no ratio above 1 is in reach
without a weaker level. Of the rest, 0.6 is the threads that only read and write the hypervisors' sockets, and 0.5 is the pumps.

The two copies that remain are of compressed bytes, about a third of the memory, and were left. A batch's checksum was kept too. Plans still guess 250 MB/s a core until a guest is sampled, which is now on the safe side.
