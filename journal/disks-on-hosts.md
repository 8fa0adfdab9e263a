# How agents move disks

**The problem.** A guest with a local disk could not move. Disks are 9 to 25 times memory, so they must cross days ahead, under
the same leases, and through any restart. Experiments had already chosen rounds from dirty bitmaps over QEMU's mirror job, which
starts again after an abort, and holds up the guest or its stop when the link stalls. What follows was still open.

| question | chosen | the other ways, and why not |
| --- | --- | --- |
| the unit of a transfer | all of a VM's disks, laid end to end | One for each disk needs a lease each, and a group of them at the stop. |
| disks and memory in one attempt | one stream, multiplexed above the transport | New record kinds in the transport would each have needed compression again. A second stream needs a second lease in the pause. |
| the destination's answers | letters through the schedulers, each with its whole state | Replies in the stream cannot open one, so letters were needed anyway. They cost two messages a second and stream at each scheduler, outside any budget. |
| who sends hashes | the source, under its lease. The answer is a bit for 64 KiB | From the destination they would be 512 MiB a TiB, with no lease. |
| where progress is kept | in the **name** of a transient bitmap, which the destination stores after its flush | A file at the source could outlive the tracking that it speaks of. A stored bitmap survives a clean restart of the guest, but needs qcow2, misses other programs' writes, and crashes QEMU if it is exported in a final copy. |
| a long round | the same pass as the first, with a bitmap as its mask, so it has checkpoints too | With checkpoints only between rounds, a seed that is a day stale would never catch up on short leases. |
| backing chains | flattened | Sending the top alone saves the base's bytes, but needs that base at the destination, hashed at both ends. Not built. |
| the seed's name | hidden, and linked to the guest's name for an attempt | Under its own name anybody could boot a half-made copy. A rename could replace a file; a link cannot. |
| the last round | after memory has ended, for both drivers | Between the stop and the final copy it would overlap with memory, but libvirt leaves no such moment. |

None of the other ways was built.

## What the model added

`model/switchover.pml` with `DISKS` holds, and fails in four variants: confirming before the flush, setting aside at the commit, seeding
from a copy that ran, and dropping libvirt's source through a migration job. The driver did the last to keep shared files' labels, and
counted on their locks in case a restarted daemon resumed that copy. It now destroys a source whose written files have all been copied.
A TPM or a memory device [still led to that job](bugs/old-copy-is-dropped-with-no-lock.md) at first.

## What was wrong at first

- QEMU 10 can export an inactive disk, which spares opening it again in the pause. But it answers only reads there, and a request for the
  bitmap got `EPERM`. The last round's bitmap is now copied to an empty `null-co` node, which is exported beside the disk. For the same
  reason the guest is stopped only between rounds.
- Each attempt waited 10 to 30 s. The proof that both hosts have the same volumes was hashing an 8 GiB backing image which the copy does
  not use.
- A QEMU that cannot send an NBD reply holds up any drain of that disk (read in its source, not provoked). So the agent never asks for
  more than a socket buffer holds: two reads of 64 KiB, or the extents of 32 MiB. That limits one disk to what its storage gives at that depth.
- I took a disk that shrinks and grows again for too rare to matter. A test then moved one with stale data, since QEMU sets no dirty bit
  for that. A bitmap with only the last block's bit now shows it.

## Figures

All are of emulated guests on four cores, of a machine whose load average was 45 to 100.

`checks/disks` made 252 moves with a fault in each crossing of three guests, and found no wrong block: 105 under each driver, and 42 more
under bare QEMU with no privileges, and with every fault at the stop. That was before the bitmap of the last block.

| median pause of six moves | two local disks | the same disks, shared |
| --- | --- | --- |
| bare QEMU | 103 ms | 73 ms |
| libvirt | 124 ms | 98 ms |

| from the request to the switchover, 1 GiB of data at 0.4 Gbps | seconds |
| --- | --- |
| `virsh migrate --copy-storage-all` | 26.5, 26.5, 26.4 |
| unseeded | 33.4, 31.6, 32.6 |
| seeded | 8.1, 8.5, 7.7 |

The aims were no slower than `virsh`, and a fifth of it. **Both were missed.** In all three runs whose logs I read, the first attempt was
not ready within its share of the 300 ms pause limit, and the second cost 3.7 s more. I did not separate cold agents from the load. Untried:
giving an attempt with disks the longer share at once, and making the last round's exports before the stop, which would take its monitor
commands from nine to three. An unseeded move also idles for 1.5 s between its seed and its attempt.

## Where a switchover's time goes

Each call to libvirt was timed, on three cores of a machine whose load average was 35 to 60. Each figure is from one trace.

| found | change | before, after |
| --- | --- | --- |
| An agent's first reading of its note came just before the stop | It is read as the copy begins | 65, 7 ms |
| Removing the exports competed with the source's last checks | It waits until the stream is closed | 19, 12 to 18 ms for those checks |
| Finish grew with the data just seeded, since QEMU drops an image's cached pages as it takes it over. Pauses were 321 and 332 ms | The destination drops them beforehand | 153, 22 ms |
| Each reading of a mark started an XML parser | A pattern reads it | about 3 ms each, within the noise afterwards |
| About 35 ms of the time to be ready pass before the guest stops | An attempt with disks gets the longer share at once | not timed by itself |

| seconds, with attempts, in turn at a load average of 45 to 63 | | | |
| --- | --- | --- | --- |
| `virsh` | 26.7 | 26.7 | 26.6 |
| unseeded | 32.4 (2) | 35.2 (2) | 28.6 (1) |
| seeded | 6.5 (1) | 18.7 (3) | 8.7 (2) |

**Both aims are still missed, and these times show no gain.** Four of six first attempts failed, and the two whose logs were read had overrun.
One traced seeded run, at a load of 37, took 4.8 s. The pauses that ended in a move were 212 to 237 ms, and `virsh`'s 126 to 197.

With one attempt, an unseeded move leaves the link idle for about 3 s: the command takes 0.9, the seed's start 0.7, and the destination's QEMU 1.4.
To hide that last part, the seed would have to go on while an attempt is prepared. The last round's nine monitor commands still take 40 ms.
From the commit to the resume takes about 100 ms, of which Finish and the resume are 25. The rest is the agent's own looks and notes.

### Why a first attempt overruns

One seeded move of 128 MiB was traced at a load average of 5, with every call to libvirt timed. It took one attempt and 4.2 s, and paused for 184 ms.

| ms after the source has the order | step |
| --- | --- |
| 0 to 11 | the round of disks that is under way ends |
| 11 to 51 | the last looks at the guest, the latches and the note |
| 51 to 63 | the stop and **the final copy** |
| 63 to 95 | the definition is handed over |
| 95 to 135 | the last round, with nine monitor commands, and the flush |
| 135 to 147 | the source checks that nothing has changed |
| 147 to 177 | the commit |
| 177 to 238 | the destination's looks, Finish and the resume |

The leader predicts only the final copy and the travel, and gives up after about 215 of the 300 ms. But the final copy is 12 of the 147 ms.
Most of the rest is some 40 calls to libvirt, one after another, and the agent's work between them. So a host that is half as slow again would
overrun, which fits the failures at loads of 45 to 63. No failing attempt was traced.

Nothing was changed. Two things are untried. The first 51 ms count against the time to be ready, though the guest still runs. And the last round
waits for the definition's 32 ms, though QEMU has given the disks up by then.

In two more runs of `bench/disks time`, begun at load averages of 5 and 34, `virsh` took 26.6 and 26.6 s, an unseeded move 29.1 and 28.1,
and a seeded one 8.3 and 4.1. Their attempts were not counted.

## Left

- A destination's agent that dies in an attempt cannot know whether somebody booted the copy meanwhile, so the whole disk is checked by hashes.
- Shut-off VMs, block devices and Ceph.

## The steps of a disk's move

| step | what happens |
| --- | --- |
| seed | QEMU tracks the guest's writes in a dirty bitmap. The agent sends all data once, and then what has changed, in rounds. The guest never waits for it. The copy lies in the folder's `.waves`. |
| checkpoint | Each second the destination flushes. After a restart, a cut or an abort, the copy goes on from there. |
| check | If the guest was restarted, or the destination's agent died in an attempt, both ends read the disk and compare SHA-256 hashes of 64 KiB. Only what differs crosses. |
| move | The copy gets the guest's name, and the rounds go on beside its memory. The last follows the final copy. The destination confirms once every disk is flushed. |
| landing | The source's image is set aside in its `.waves`. Its backing images stay where they are. |
| abort, revert | The copy loses the guest's name, and is a seed again. If the guest may have run on it, it is set aside instead. |
