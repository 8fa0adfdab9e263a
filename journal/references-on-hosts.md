# References, on the hosts

A night was within 1.4% of its bound, so only fewer bytes could shorten it. In six Linux guests, 15% to 83% of memory equalled blocks of
the guest's own disks. This is how the agents leave those pages out. The code is in `agent/reference`.

## Offer first, and cut afterwards

| design | for | against |
| --- | --- | --- |
| Send a reference in the page's place, and have the destination ask for each miss | no wait at the source | The destination's writer waits for storage, and for a page that must overtake an ordered stream. Requests must never be lost. A stop must first drain every reference |
| **Offer the references a window ahead, and cut out only what the destination says it holds** | The stream stays in order, and the writer never waits. A lost answer, a failed read and a hung one all look alike: the chunk goes whole. At the stop the source just stops waiting | both ends hold up to 32 MiB a stream |

The first was only reasoned about. It holds as much at the source, for the misses, so the second costs little more and was built alone.
Both stages wrap the hypervisor's channel. The stream knows only of a note that goes back, and whether one is awaited.

A source waits for an answer only on credit (`Patience`): 0.1 s of its lease at first, and then what found pages have saved. It counts
the lease that went unused, not the time, since it often waits while the link is busy. For each stall that makes it give up, it halves the offers
that may be unanswered. Slow storage would otherwise always be reading the chunk that is about to be given up.

## The index

A file for each disk has 8 bytes for each 4 KiB: a fingerprint, and the sector at which the block begins. A seed's later rounds overwrite
entries in place, and a pass can go on from any point. A hash table in a mapped file was rejected unbuilt, since random writes for hours
would have the kernel write all of it again and again. The table is built in memory instead, for one sample or one attempt.

The fingerprint is CRC32C and CRC32 together, which the JDK computes with the processor's instructions. A guest can make them collide, and
so lose its own matches. The check is half of SHA-256 over a salt and the page. The salt is new for each stream.

Blocks are counted from the start of their partition, by the MBR, its chain of logical partitions, or the GPT. Indexing all eight sectors
would have taken eight times the room.

## Reading images

| reader | why not |
| --- | --- |
| the destination's own QEMU, over NBD | before 10.0 an export activates the image, and so takes its lock |
| `qemu-nbd --force-share` | a process and a socket for each disk, at tens of thousands of reads a GiB. It would reach Ceph, which the chosen reader does not |
| the JDK's direct reads | they must be whole blocks of the file system, which on NFS are up to 1 MiB |
| **`pread` with `O_DIRECT`, and 200 lines for qcow2** | chosen |

A cached read would be a hazard, and not only a waste: the guest still writes the image from its source, and after the move its QEMU could
be given the stale block. The destination's own QEMU or definition names each image and its format, so a source names no file.

## What went wrong

- Under libvirt nothing was hashed. That driver wraps QEMU's stream in records, whose headers also fell inside pages. A record now runs on to the end of its page.
- Then everything missed. libvirt does not give a domain's XML until its incoming job has ended, so the definition that was admitted is used.
- A host in the store's hall indexed only top images, and found 0.1 GiB of the database in place of 0.5. QEMU's flat list of nodes names no backing image.
- The first real move silenced its agent for over 30 s. An older check hashed backing images on the one carrier of all virtual threads.
- The web server's move used 30% of its lease. The first guess was SHA-256 without its intrinsic, and the second was garbage. Removing a
  page of garbage for each hash gained nothing that could be measured (6.3 s, then 6.7 s, cold). Warm agents took 5.4 s. Offers are short and do not compress, so they waited
  20 ms for a frame to fill, and up to 50 ms for the destination to gather a batch. Without those waits it took 3.8 s. These are single runs on a busy machine.
- The source first halved its offers for each chunk that it gave up. In a lab of 87 moves on busy cores, 1% of pages were given up, and 11% were then never offered.
- Every test passed while a packaged agent could not index at all, since its start cache leaves out a library that the index used. `LayersTest` now forbids that.

## The parser

On streams of QEMU 8.2.2, 10.0.2 and 11.2.0, each with `pc` and `q35`, it found exactly the pages that QEMU counted (6,192 to 6,196).
Whole moves with references were made with 10.0.2 only. It gives up for good at anything unknown, such as a second iterative device, or pages that are not 4 KiB.

## Six real guests

`bench/references IMAGES --ways qemu refer`, at d50cd871: emulated guests of 1 GiB, bare QEMU 10.0.2, and 0.25 Gbps. Both hosts and the schedulers shared four
cores of a busy machine, and for three minutes a build too. Each cell has all three runs. Every rebuilt stream equalled its source's.

| guest, weight | QEMU's zstd, MB | references, MB | QEMU, s | references, s | medians' ratios |
| --- | --- | --- | --- | --- | --- |
| pgtext, 0.3 | 343, 345, 348 | 142, 142, 147 | 11.0, 11.3, 18.7 | 6.0, 6.0, 7.4 | 0.41, 0.53 |
| redis, 0.15 | 380, 382, 383 | 300, 304, 310 | 12.2, 12.2, 12.2 | 11.1, 11.4, 11.4 | 0.80, 0.94 |
| jvm, 0.25 | 326, 362, 369 | 238, 239, 252 | 10.4, 11.6, 11.8 | 8.7, 9.3, 14.3 | 0.66, 0.80 |
| compile, 0.05 | 211, 213, 215 | 75, 78, 83 | 6.7, 6.8, 6.9 | 4.8, 4.9, 5.3 | 0.37, 0.72 |
| idle, 0.1 | 344, 345, 345 | 51, 51, 60 | 11.0, 11.0, 11.0 | 3.2, 3.7, 4.5 | 0.15, 0.34 |
| nginx, 0.15 | 1,837, 1,894, 1,897 | 132, 140, 171 | 58.8, 60.6, 60.7 | 7.3, 7.9, 8.2 | 0.07, 0.13 |
| **the mix** | 581 | 178 | 18.7 | 7.6 | **0.31, 0.41** |
| the mix without nginx | | | | | 0.53, 0.67 |

The longest pause was 87 ms, and QEMU's 587. These things flatter the figures:

- nginx keeps reading new files, so on so slow a link QEMU sends it twice. At about 0.66 Gbps it sent 1,092 MB. With that, the mix would be about 0.39 and 0.52.
- The store is in memory. From the machine's own disk nginx found as many pages, in 4.7 s against 3.8 (0.5 Gbps, one run each).
- The index is seconds old, the base OS is a large part of so small a guest, and the agents are warm. A first move took up to twice as long.
- Spare cores let waves use level 6. Without references it sent the idle guest in 330 MB, against QEMU's 345.
- The link is slow. Where nearly every page matches, these four cores passed only 250 to 350 MB/s of memory, and the link idled. No run had a fast link or quiet cores.

## When it cannot gain

The idle guest again, and nginx for the last row. Streams were equal in all.

| | runs, s | MB | offered pages that missed |
| --- | --- | ---: | ---: |
| no index | 11.59, 11.72, 11.97 | 330 | |
| an index that matches nothing | 11.58, 11.95, 12.00 | 331 | |
| one read in three is spoiled | 5.7 | 71 | 9% |
| reads fail | 11.5 | 328 | 98% |
| reads hang | 11.8 | 327 | 84% |
| each read takes 20 ms | 12.8 | 147 | 20% |
| QEMU rewrites, trims and resizes the disk (0.5 Gbps) | 6.3 | 308 | 25% |

Slow reads cost 9% more time for 55% fewer bytes, since the source may wait away all that it thinks it has saved. A smaller credit was not tried.
At first strace stayed on the destination's agent through the switchover, and two moves of three were aborted for their pause. It now ends with round one.

## Large disks

The table for 100 GiB of data took 5.8 s to load. Reading the first slots of 128 entries ahead cut that to 2.1 s.
Pages go whole until it is loaded, so a guest with a terabyte loses much of its gain. Storing the finished table would cure that.

## A damaged index

An index whose entries were garbled, or that had lost one disk's file, was still called made. Only its share fell.

| design | why not, or why |
| --- | --- |
| One checksum of the file | Not built. A seed rewrites entries while a sample reads them, so a sound index would often look damaged. |
| Compare some entries with the disk | Not built. It cannot tell damage from a guest's writes, and the store may be across a link. |
| **Seven bits of checksum in each entry, and a count of entries that only rises** | It needs no lock and no more space. The count shows a hole that a power cut left. One garbled entry in 128 passes, and costs one reference. |

A tally beside the files shows a lost one. The guest's own list of disks would not do, since a seed indexes only those that move.
Nothing looked at a finished index again, so a preparation now samples each guest every 15 minutes, which reads its index.
