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
