# Tracking a running guest's qcow2 file

**The problem.** An image with snapshots, checkpoints, encryption or a kept chain is [copied byte for byte](belongings.md) while its guest runs. The first design took the changed
ranges from a dirty bitmap on the block node of the image's file. That [killed guests](bugs/snapshot-during-a-seed-kills-the-guest.md): QEMU marks a request in every enabled bitmap without clipping it,
and aborts if it reaches past the bitmap's end. A qcow2 file often ends inside its last cluster, so a discard of that cluster does. By QEMU's source, so does a write that fails to lengthen the file, as on a full file system.

The manual promises that these guests move, so a refusal was no fix.

## Options

| option | outcome |
| --- | --- |
| A bitmap on the file, with a bit for each cluster | Not built. It covers the discard of a last cluster that is partly written. It does not cover a cluster that was allocated and never written, or a full file system. It also sends 16 times as much for a write of 4 KiB. |
| A bitmap on the file only during an attempt | Not built. libvirt holds the owner's snapshots back then, but not the guest's discards. Each attempt would begin with a reading of the whole image. |
| Lengthen the file beforehand, or put a larger node above it | Not built. QEMU resizes a bitmap only for its own writes, and does not let the file beneath an open image be resized. A new node changes the graph under libvirt. |
| No bitmap, and a comparison by hashes | Not built. The last round would read the whole image in the downtime. |
| The reference counts as a record of what was allocated | Not built. A cluster that is freed and taken again between two looks has the same count, and the renewal of a snapshot does just that. |
| **A bitmap on the guest's blocks, and a comparison of the image's tables** | Built. That bitmap is the one that backups use, and no request can pass its end. |

## How it works

Each round has QEMU flush the image. The agent then compares the header, the first-level table, the second-level tables of the written blocks, the reference counts, the key slots and the stored bitmaps with its own copies of them.
A page is sent if it is a part of a table that differs, if an entry that differs leads to it, or if it holds a written block.

Four things make that enough:

- **The tables are sent from the agent's copies,** and not from the file. Otherwise a table could be sent in a passing state, change back, and never be found to differ.
- **The flush comes first.** Without it a cluster could be discarded and allocated again, with new zeros around a small write, while the file showed the same entry throughout.
- **A change of the snapshots voids the tracking.** A cluster can be written and then pass to a snapshot between two rounds, so the guest's tables no longer lead to it. The table of snapshots, the size and the backing name are hashed into the
  file's stamp. A change then has the copy checked by hashes, by the rule that already held for a replaced file.
- **A reference count that no table explains makes the agent read every table.** A block job or copy-on-read fills clusters and sets no bit. To miss them would only leak them, since the guest reads the same either way, but `qemu-img check` would complain.

A model-run review found a hole in the first version. A snapshot may come and go between two looks, so that the stamp is the same again. The table of snapshots then moves away and back, and the first pass could
read its cluster while it was free. The copy lost its snapshots' records in `Qcow2ChangesIT`. That table is now among the agent's copies. The review also saw that a cluster which one entry had once explained stayed explained for good.
No harm could be shown from that, because a snapshot's own tables are never explained. An entry now explains only one change of a count all the same.

QEMU refuses to load a snapshot into a node that has a bitmap, so the new place of the bitmaps looked like a danger to `virsh snapshot-revert`, which starts a new QEMU and then loads. It is none, because libvirt holds
monitor commands back until the revert has ended. 25 reverts passed while a loop added a bitmap without pause, and 25 more during a real seed.

A first idea was to read every table in every round. That is 128 MiB for each TiB of data, once a second and again in the downtime.

## What it costs

| cost | amount |
| --- | --- |
| a temporary file at the source, for the copies of the tables | 160 MiB for each TiB of data, with the default cluster size |
| reading in each round, the last included | the reference counts, 32 MiB for each TiB, and 64 KiB for each 512 MiB of the disk in which the guest wrote |
| a flush of the image | one in each round: once a second in a seed |
| a check by hashes, which reads both files and sends only what differs | after a restart of the source's agent, and after an internal snapshot is taken or deleted. Neither needed one before. |
| identity | A cluster that was allocated and freed between two rounds may hold other bytes in the copy. Nothing reads it. |

One limit went: a round no longer waits for the file to stop growing. A write of 4 KiB into an allocated cluster still sends 4 KiB, which `TrackedImageIT` asserts.
