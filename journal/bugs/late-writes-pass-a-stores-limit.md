# The late writes that a move carries pass a store's `read_mb_s`

**Partly fixed. Found by** a model-run reading of [seeding](../seeding.md). A simulated guest that wrote 20 MB/s was seeded at its store's 50 MB/s. Its move then read 796 MB from that store at 191 MB/s, while other seeds took the whole limit too. `disk_mb_s` had the same gap.

**Cause.** The limit was kept through a seed's lease. A move has one lease for its memory and its disks, and nothing paced the disks apart. It also began straight after the seed's first pass, with all that the guest had written meanwhile.

**Fix.**

- The leader shares each limit between the moves (`MoveReads`), and seeds get the rest. `DiskSender` keeps to its share until the order to stop. An older agent ignores it.
- A seed whose VM is due takes further turns, until its move can read the rest within the limit during the first pass over memory. It gives up after two turns that gain little.

**The strict rule was tried, and lost.** It paced every move, and let none begin until its seed was close. These are simulated guests of 4 GiB with disks of 2 GiB, under a limit of 50 MB/s. A cell has the evacuation's seconds, and the fastest move's MB/s.

| guests, and what each writes | before | strict | what happened under the strict rule |
| --- | --- | --- | --- |
| one, 20 MB/s | 51, 191 | 73, 41 | |
| one, 45 MB/s | 52, 316 | 148, 58 | The move lasted 29 s in place of 5, and held its whole lease. |
| one, 80 MB/s | 53, 413 | 185, 78 | It lasted 103 s, and sent its memory one and a half times. |
| four, 20 MB/s | 182, 280 | 305, 42 | |
| a group of four, 5 MB/s | 185, 109 | 245, 14 | |
| a group of four, 20 MB/s | 186, 279 | **never** | Its members took turns to catch up, and were never ready together. |

A move that waits for its disks also sends its hot memory again and again, and is given up after ten copies. So a move now always gets what it needs to end with its memory, and groups and VMs with windows do not wait for their seeds.

**Cost.** Where a limit is below `stream_gbps`, an evacuation takes longer by the time that the limit needs for the late writes: 73 s against 51 in the first row. Plans do not count that time.

**What is left.** The cases that [the manual](../../docs/disks.md#describing-disks-in-the-site) lists. To close them, the dispatcher would have to admit moves by their storage, as it does by their ports, and refuse guests that move today.

**Tests.** `SeedingTest.theWritesThatAMoveCarriesKeepToTheStoresLimit`, `LateWritesTest`, and `SeedHazardsIT.aStopDoesNotWaitForTheLimitOnReads`. `LateWritesTest.aGroupKeepsToTheLimit` is expected to fail.
