# Moving a guest that is paused or asleep

**The problem.** A paused guest, or one that had suspended itself to RAM, was refused with "it is not running; end this copy if...".
`checks/zoo` counted three of its 23 kinds left behind for that. Stock `virsh migrate` moves them.

The guest must never run on the way, and its owner may resume it at any step. For a running guest the project assumes that nobody acts in a
switchover of milliseconds. A paused guest is one that somebody is about to resume, so that assumption would not do.

## How the source's migration ends

| option | result |
| --- | --- |
| let it complete, as for a running guest | QEMU is then in `postmigrate`, and refuses another migration until the guest has run. One abort would strand a paused guest. `cont` for a guest that slept there is a transition that QEMU's table lacks, and so aborts QEMU. Both are read in the source of 10.0.2. |
| break it after the last byte, and give the disks up again | It works: the cancel took 10 ms. But QEMU opens each qcow2 image again, and for a moment nothing refuses a `cont`. |
| **never complete it** | QEMU has written everything and waits for the end of its return path, in `finish-migrate`, where it refuses `cont`. A cancel puts it back to `paused`. |

With no end of file, the agent must tell where the stream ends. QEMU holds its global lock from taking the status `device` until it has written the
last byte, so the first `query-migrate` that answers `device` marks the end. If a later QEMU changed that, the destination would get a short stream, and the attempt would fail.

Under libvirt, Perform cannot be kept from passing the pre-switchover point. Its job would also hold the owner's `virsh resume` for 30 s. So an idle
guest is sent by monitor commands, with no job. libvirt then never resumes it by itself, whichever process dies. Finish takes an empty cookie. What that loses is
the Open vSwitch port data in Perform's cookie.

## The fence

`finish-migrate` ends if the agent dies, and the commit may already be in the log. So the refusal needs something that lives in QEMU.
`cont` first takes every block node back, and fails if one cannot be taken.

| fence | result |
| --- | --- |
| three nodes of their own, whose permissions conflict once all are active | The conflict was real, and **`cont` ran the guest anyway**. QEMU 10.0.2's walk over all nodes skips those that belong to no disk, unless the last disk's node was added by the monitor. It holds for a guest with no disk. |
| **a filter on each writable disk's file, which shares no writes** | `cont` fails each time, before any image is opened again. |

A guest whose disks are all read-only fits neither, and is refused. The filter must be added inactive, which needs QEMU 10.0.
After a failed `cont`, or the source agent's death, the fenced file may hold a lock that keeps the destination from taking the disk. The destination then offers the guest back.

`model/switchover.pml` has the setting `IDLE`, in which the owner may resume any copy that is not fenced. It fails without the fence. It also
fails if a libvirt destination keeps its proof that the copy never ran until after Finish, as it does for a running guest: Finish hands a paused guest to its owner.
So the proof is given up first. A daemon that dies within Finish then leaves the VM in doubt, where a running guest would go back by itself.

## Sleeping guests

A sleeping guest may wake at any time, even with no agent. It is therefore given `stop` for the whole copy. QEMU remembers that it slept, and `cont` at
either end puts it back to sleep. To leave it asleep until the final copy would shorten the time in which it misses an alarm. But a migration that fails
then makes it live again by itself, behind the fence's back.

## What the protocol knows

No step or record is new. "Resume" means to give the guest back to its owner. To an attempt, a guest that its owner has paused counts as running.

- The listing says `PAUSED` with a flag, so an older leader refuses the guest as before. A new leader reads it as running, unless the log has the VM on another host.
- The source's description has a field that an older destination refuses. Otherwise that agent would resume the guest.
  Tried against 7eb84657, that refusal first counted against the host, and closed it to running guests too. The leader now holds it against the guest.
- The source's progress says that the guest is idle. The leader then logs no pause, and allows the switchover 10 s.

## Telling a paused guest from an old copy

Under libvirt it must be paused by a user, be `paused` in QEMU, hold its disks, and bear no mark of a move that has left it stopped. Under bare QEMU,
an attempt that ends with its copy stopped says so in its note, and a completed outgoing migration that is not the agent's own counts against it too.
Only a second copy that an agent of 7eb84657 paused under bare QEMU can bear no sign. The leader's rule about the log's host covers that, unless the log was wiped.

## A running guest that is paused during its copy

Under bare QEMU that attempt ends at the pre-switchover point, and the next moves the guest paused. Under libvirt the copy is drained to its end, since libvirt
resumes the guest of a broken one. That leaves `postmigrate`, so the guest stays, paused and whole, until it has been resumed.

The fence could refuse libvirt's resume, and the copy could then be broken. That was not built. A script that suspends a guest and resumes it a second later has its resume
held back until the job ends. It would then meet the fence and fail, and the guest would stay paused against its owner's wish.

## What the owner does while the guest waits

An idle guest has no libvirt job, and may wait long at its pre-switchover point. Trials that ran one `virsh` command there found three faults.

| command | what happened | now |
| --- | --- | --- |
| `snapshot-create-as`, or the monitor's `savevm` | It failed, but first stored `finish-migrate` as the run state that the stream carries. The guest arrived in that state, its source was dropped, and **`cont` was refused for good**. Seen three times in three. | A job's event ends the attempt. `savevm` has no event, so the destination checks the run state too: before `READY` under bare QEMU, and after Finish under libvirt, which allows no monitor command earlier. The guest then goes back. |
| `backup-begin` | The abort took libvirt's backup job for another client's migration, and waited for its end. A sleeping guest could not be woken meanwhile. | A backup does not count as such a job. |
| `blockpull`, `blockcopy` | The owner's job could be cancelled, and the guest moved without it. | The job's event, or a look after the latches are closed, ends the attempt and leaves the job. |

A resize, a checkpoint, an external snapshot, `managedsave` and a reset did no harm.

An owner who destroys the source's copy after the commit and boots the guest there again leaves two guests, as for a running one. On a shared disk, the
destination can then neither take the disk nor be fenced, and keeps trying. To refuse it without a fence was tried and dropped. There is no source to go back to,
and the note would claim that the copy never ran while its owner could resume it.

## What else it needed

QEMU writes an arriving NVRAM only when the guest first runs. A paused arrival that was then destroyed would have booted on the template.
Under libvirt the agent may not write that file, so it has QEMU write the variables that it kept from the stream.
