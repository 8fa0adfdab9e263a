# Moves between Ceph clusters: their pause, stalls, rate, and shut-off guests

[Kinds of storage](kinds-of-storage.md) left four things open: crossings that never ended, a guest that froze with its cluster, an unmeasured rate, and shut-off guests.
All guests here were emulated, and each cluster had one OSD. "Crowded" means four cores of a machine with a load of 80 to 230.

## Why crossings never ended

In a crowded rerun, five of the first six switchovers were aborted as "not ready within the pause limit", and each retry cost 20 to 45 s. So the crossing was retrying, and did not hang.
A trace showed that the limit runs from the leader's order, and that the source first finished the round of disks that it was in.

| step of one crowded switchover, with two RBD disks | ms |
| --- | ---: |
| finishing the round, before the guest stops | 240 to 790 |
| the stop and the last of the memory | 200 |
| the last round | 180 |
| the flush, and the end of `qemu-nbd` | 100 |

An order now leaves the disks that a round has not begun to the last round, and leaves that round's exports in place. With the first of these, and a quicker look at the guest's queues, finishing the round took 60 to 290 ms.
The second was not timed by itself. Crowded crossings now end in 85 to 190 s, though about one switchover in three is still tried again.
On eight idle cores `checks/ceph` passed at its limit of 1 s, in 182 s, with no abort and pauses of 100 to 247 ms.

Not waiting for `qemu-nbd` to end would save about 60 ms more. It was rejected, because an agent that died just then would leave RBD's lock, and the guest's first write would wait 27 s.

## Why a stalled cluster froze its guest

The freeze was the agent's doing. It asked QEMU for three things that wait for the cluster under QEMU's global lock.

| request | now |
| --- | --- |
| A description of the images, for the bitmaps' counts, up to 20 times a second | QEMU's counters of written bytes give an estimate (`CountedWrites`). Only the last look, in the pause, is exact. A stream that opens reads the cluster first. |
| Block status in the first pass | `rbd diff` gives the map, after a flush through the guest's QEMU. |
| A change of exports, which waits for all the guest's requests | An attempt now looks at the guest's queues first, as a seed did. Small rounds are ten times rarer. |

A window remains between each look and its request, and libvirt describes the disks too as a move begins. It is no mere theory: in one of the three crowded crossings with a fault of the source's cluster,
its power was cut as two attempts opened, and both guests stood still for 13 and 15 s. A probe through QEMU's own NBD server before each request would narrow the window, but needs an export that lasts, which keeps a disk from being unplugged.

## The rate of seeding

`bench/ceph-seeding`, on 10 or 12 idle cores, with both clusters in memory. `rbd bench` wrote 430 to 810 MB/s. Each figure is one run, in MB/s.

| lease | before | with deeper reads and larger writes only | now |
| ---: | --- | --- | --- |
| 125 | 20, 22, 19 | 19, and two runs cut off at 100 s | 111, 108, 116 |
| 312 | | | 142, 185, 124 |
| 1,250 | 21, 23, 21 | 21, 21, 20 | 171, 118, and one run cut off at 95 s for a reason that was not found |

The first guess, that 128 KiB of reads under way was the limit, gained nothing by itself. Two other things hid it, and were mended together:

- One position told how far the copies held data. So a clone made every disk before it be compared by hashes, even an empty one. The stream then idled between batches, and the leader cut its lease to what it carried.
  The destination now names its clones, and where a clone has data of its own only samples are hashed.
- A stream that took over 2 s to open its images was cut to 2% of its lease, and doubled only every 2 s. `SeedCeiling` now ends such a cut once data flows.

The aim was 90% of the lesser of the lease and `rbd bench`. It is about met at 1 Gbps, with 87 to 93% and no allowance for headers, and **missed above that**. The likely limit is that all reads
under way are 64 KiB pieces of one RBD object, which its OSD serves in turn. The next thing to try is to read the first pass through a `qemu-nbd` of the agent's own, in whole objects.

## What a clone sends

Pieces of 64 KiB sent up to 16 times a guest's scattered writes. Hashing each differing piece again in 16 pages would cost 1.22 times one page, by arithmetic. Two steps, of 16 KiB and 4 KiB, cost 1.11, and need no new kind of record.
`RbdMovesIT` and `DifferencesTest` hold the whole stream to 1.2 times the written pages. The first hashes take 0.08% of the image's data, so a clone in which under 1% differs can pass that bound by them.

## Shut-off guests

No QEMU tracks their writes, so something else must show that a copy is still right.

| evidence | verdict |
| --- | --- |
| Hashing the whole disk while the guest is barred | The owner could not start it for as long as a terabyte takes to read. |
| RBD's time of modification | It misses a write within a minute of the last. It is the fallback for an image with no object map, after a wait of 2 minutes. |
| An RBD snapshot | It is exact, but one that a lost host leaves would keep the image from moving and from being deleted. |
| **The time of the image's object map** | Every writer locks that object, and no reader does. It rests on how Ceph 16 behaves, and no later release was tried. |
| **The kernel's count of written sectors**, with the boot and the device's instance | It is exact for this host. A reboot costs a check by hashes. |

A review found that an image which was written between the commit and its setting aside went to the trash as spare. The stamp is now compared once more, and such an image is kept.

## Moves under faults

The aim was 100 moves on Ceph. The first attempt did **not reach** it: 27 were completed. Their faults were a killed `qemu-nbd`, a killed source agent, a full pool, and a stall and a power cut of each cluster.
Three more crossings were stopped by hand within two minutes, to free their cores. No flushed write was lost, no second passed the budget, and no pause or write passed its limit without a fault. The one breach was the freeze above.
**The one crossing with a killed destination agent failed** the check's wait of 180 s, on cores that it shared with other tests. The new agent took 80 s to outwait Ceph's watch and set the three guests' copies aside,
and those must then be sent again. It was not rerun. Letting `qemu-nbd` close its image when its agent dies would save 30 s of that.
Twelve more moves were right on iSCSI LUNs of `tgt`, under faults of the destination's agent and of `qemu-nbd`, which had no victim in one crossing. Power was cut to clusters, never to a guest's host.

## 129 more moves under faults, and four frozen guests

Somebody who had not written the code ran 43 crossings of `checks/disks --storage ceph`, numbers 4 to 46 of its order, on 511bd000 with two fixes that do not touch Ceph.
A wrapper ran the check's own crossings with its own limits, but would go on after a failure. The guests were emulated, on six cores that a second such run shared, at machine loads of 48 to 270.

**The check fails:** a guest froze in four crossings. No flushed write was lost, no guest ran twice, no second passed the budget, and no pause or write passed its limit without a fault to excuse it.
A crossing took 40 to 136 s. In three, no `qemu-nbd` was running when it was to be struck. 23 attempts were aborted as not ready within the pause limit, and were tried again. Power was cut only to clusters, never to a guest's host.

| when the source's cluster stalled or lost power | crossings | how long a guest stood still |
| --- | ---: | --- |
| in seeding, at the stop, or at the resume | 4 | never over 1 s |
| just after the copies were lent, or after the destination's QEMU had started | 4 | **14, 14, 19 and 25 s** |

So the window that is described above is no rare race: it caught a guest each time that the fault came as a migration opened. In the three freezes whose logs were read, the destination had logged `receiving`,
and the source logged `sending` only once the cluster was back. [A later trace](bugs/guest-freezes-as-its-migration-begins.md) found the requests that held QEMU.
Moves between Ceph clusters were not refused for this. The freeze lasts only while the guest's own disk does not answer, and a refusal would leave every such guest in the hall that loses power.

**A killed destination agent** no longer failed a crossing: five took 46 to 129 s. In a traced one, the new agent had set the copies aside 39 s after the kill, of which 30 s is Ceph's watch.

**Three earlier crossings failed the wait of 180 s,** on b41f9d86, while other programs left the run under two cores in the one measurement that was made. They had a killed `qemu-nbd`, a power cut of the destination's cluster, and a killed destination agent.
In the first, seeding alone took 157 s. In the other two, switchover after switchover missed the pause limit; the second ended with the right data after 251 s, and the third was stopped by hand.
The last of these faults is also the first of the 43. Two more crossings of those starved runs were right, in 147 and 178 s.
