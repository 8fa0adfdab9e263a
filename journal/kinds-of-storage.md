# One interface for a kind of storage, with files, RBD pools and block devices behind it

**The problem.** Only files were copied, so a hall whose Ceph cluster loses power could not be emptied, and a guest on LVM stayed behind.
Prototypes had shown that QEMU's bitmaps and the rounds work unchanged on RBD and on devices. What differs is how images are kept.

**The design.** `ImageStore` creates, opens, identifies, publishes, sets aside and deletes images. `Seed`, `LentCopy` and `Shelf` still decide when
each step is safe. The notes of files kept their format, and the existing tests of files passed unchanged but for their calls.

| question | file | RBD | block device |
| --- | --- | --- | --- |
| How does a copy get its guest's name? | a hard link | `rbd rename`, after a note of the new name and the image's id | it keeps the path that it was made with, and the definition is changed |
| Is it open? | its locks | its watchers, since RBD's lock keeps nobody out | its locks |
| Has somebody else written it? | its exact times | its time of modification, which clients renew once a minute | nothing tells |
| Where is it set aside? | the hidden folder | Ceph's trash, with an expiry in 2100 | where it is, by a note |
| When is it *kept*? | if its time has changed unwatched | whenever the agent restarted | always |

| option | why not |
| --- | --- |
| Reading an RBD image's time before each write after a rest, as for a file | Each reading starts a program, and one would fall in the guest's pause. The agent notes its own clock instead, and compares only after an abort. |
| An RBD snapshot as proof that nobody has written | It is exact, but it needs a new map of the cluster, and keeps the image from being deleted. |
| Sending only a clone's own objects | It is wrong if the destination's parent differs. Hashes cost a read at both ends, and trust nothing. |
| Knowing a disk's pool by the cluster's fsid | QEMU's description has no key with which to ask. A monitor in common needs no question, and a disk that matches none only stays, with its racks occupied. |
| Breaking a killed writer's lock at once | The agent cannot tell its own dead client from a live one of somebody else's. It waits until Ceph drops the watch, which takes 30 s, and then breaks the lock before the next stream. |
| Renaming volumes | Few arrays can, and the operator's program would need another command. |
| The kernel's count of written sectors as a device's time | It starts again at a reboot, which is the usual end of a source, and misses other hosts' writes to a LUN. |

**Nova** takes any two RBD hosts for sharing storage, and builds a definition from its host's own settings at each start. Checking that the image exists at the
destination would pass a stale image of the same name. So each driver tells its agent its fsid and pool, and those must be equal. Moving Nova's own RBD disks
between clusters was not built, and they are refused.

## What it gives

`RbdMovesIT`, on Ceph 16 with a disk of 24 MiB that holds 4 MiB:

| image | data sent |
| --- | ---: |
| sparse | 4 MiB |
| a clone with one written page, onto the same parent | 64 KiB |
| the same, where the destination's parent differs in its data and in a hole | 128 KiB |
| the same, with no parent there | 4 MiB |

So a clone sends what differs in pieces of 64 KiB, which for scattered small writes is up to 16 times their size.

From the end of a guest's memory until its copy is flushed and closed, one RBD disk took 105 to 133 ms and one file 26 to 35 ms, in five runs each with a paused QEMU
on three busy cores. So RBD adds about 85 ms to the pause.

## What went wrong

- QEMU names an RBD node's monitors as `server.0.host`, not as a list, so at first no disk was found in its pool.
- A note of an attempt that was never settled named the same image in the trash as a later attempt's note, so the image was listed twice, once without its
  mark as kept. An attempt now notes that it is the one which moves the image there.
- A `qemu-nbd` on RBD first got SIGTERM when its agent died, so that it would close its image and spare the 30 s. But a server that was still opening its image lived on,
  and an abort waited for its watcher for good. It now gets SIGKILL, as for files.
- The source's agent asked QEMU for an idle seed's bitmaps at every report. QEMU reads an RBD image under its global lock to answer, so a stalled cluster would
  have frozen the guest. It now asks every 30 s, after its own look at the cluster. A stream that is open still asks at each round.

## Not measured

[Moves on Ceph](ceph-moves.md) took these up later, and changed what a clone sends.

The runs of `checks/disks --storage ceph` had three cores of a machine with a load of 60 to 130, and emulated guests. There a pair of guests often missed a pause
limit of 1 s and was tried again, on loop devices too, and a crossing took three minutes. In one run of `checks/ceph` the pair had not moved after three minutes.
With the limit raised to 5 s for that machine, the check passed whole, with pauses of 457 to 737 ms.
The rate of seeding was not compared with `rbd bench`. The source has only 128 KiB of reads under way, which will limit it on a distant cluster.

Few moves under faults were run. On Ceph, three were right after a killed `qemu-nbd`, and three after a power cut of the destination's cluster, the latter with the
limit of 5 s. A crossing with a full pool was stopped after three minutes with one guest of three moved. One with a cut link, beside a second test on the same cores,
had moved none by then. On loop devices, twelve moves were right after a killed or frozen agent or `qemu-nbd`.

## A second party's trials

Somebody who had not written the code ran these later, with emulated guests on six shared cores. Each crossing moves three guests. The crossings ran through a wrapper of `checks/disks` that keeps its faults, order and limits.
[Ceph has its own entry](ceph-moves.md#129-more-moves-under-faults-and-four-frozen-guests), and its check fails.

| trial | result |
| --- | --- |
| shut-off guests on loop devices, under killed agents, a killed leader, and an owner's starts and writes | **3 of 32 failed:** two writes by hand were lost, which is [fixed](bugs/write-to-a-leaving-device-is-lost.md), and one guest that was defined anew started on both hosts, which is not |
| the same, with only writes by hand and forced starts, after that fix | 9 of 9 writes were right. **2 of 9 forced starts failed** |
| files, the QEMU driver | The first run ended in its seventh crossing, by [a fault of the check](changed-checkers.md#changed-for-the-second-round-of-storage-trials). The mended check had 35 right crossings |
| files, the libvirt driver | 35 right crossings |
| loop devices | 10 right crossings |
| iSCSI LUNs of `tgt` | 10 right crossings |
| `checks/zoo block block-qcow2 off-block` | 3 of 3 moved intact |
| files, the QEMU driver, with the destination's memory preallocated | 8 right crossings |

In one crossing of each of the four plain runs, no `qemu-nbd` was running when it was to be struck.

The check's guests have 128 MiB, so its usual runs never preallocate. For the last row they had 1 GiB, all resident at the first host, and each QEMU had about 1,057 MiB resident after every move.
Each fault came up to 1.5 s after the destination's QEMU had started: either agent was killed, frozen or cut off, or the link or the leader was cut off. Whether a fault fell within the allocation itself was not recorded.
