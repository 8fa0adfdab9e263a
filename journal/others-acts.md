# Others' acts on a moving guest

Eight bugs had one cause: an operator, a backup tool or the guest itself can act while the guest moves, and each verb had
been chased by itself. There are now three layers: keep out what QEMU can be made to refuse, check for the rest just before
`READY`, and assume only what is left after that.

## Keeping others out

| option | why not |
| --- | --- |
| route every monitor through the agent | Every tool on the host would depend on the agent, and guests that already run would have to restart. |
| throw other clients off their monitors, and occupy those | It breaks tools that only watch, and the agent may not reach their sockets. |
| an idle block job on each disk, which blocks all else | By QEMU's source each kind either needs to write, or puts in a filter that keeps the disk from being given up. |
| under libvirt, a job through the commit | It [can run the guest twice](libvirt-custody.md#the-sources-job). |
| **an empty overlay on each disk** | |

QEMU blocks snapshots, mirrors, resizing and ejection on a node that backs another, whether or not anything uses that other.
The overlay is a qcow2 header of 1 KiB, which is deleted as soon as QEMU has opened it. It leaves `block-stream` and backups open.
Those need a filter above the disk, and QEMU puts no active node above an inactive one. So the bare driver also gives the
disks up itself, with `blockdev-set-active`. That command is refused beneath an active parent, which makes it the check for a
job and the act in one. Under libvirt, its own job keeps others out until the disks have been given up.

That needs a monitor that answers after the stop, and QEMU makes its final copy under its global lock. `pause-before-switchover`
gives that moment. It mends two more bugs, since a stop by anybody else now ends there too, with the disks untouched. The agent
polls for the pause: the `events` capability would also send an event for each of thousands of looks for dirty pages a second.
libvirt uses the same pause, and passes it by itself, so the guard against storage outages stays for it.

## The check

It runs after the destination's confirmation. To run it at the stream's end would hide it behind the last round trip, but
would miss all that happens while a destination is slow. libvirt's driver checks at both points, since the first decides
whether autostart goes off.

## What it adds to a pause

Emulated guests of 16 or 32 MiB moved one by one between two real agents, on four cores of a busy machine. Each build ran twice, in the order
old, new, new, old. A run's first move is left out. The figures are the report's pauses in ms: the median, and the range.

| driver | qcow2 disks | moves of each | f16facc3 | 44349162 |
| --- | --- | --- | --- | --- |
| bare | 1 | 10 | 50 (28 to 62) | 58 (39 to 137) |
| bare | 8 | 6 | 69 (51 to 73) | 77 (68 to 109) |
| libvirt | 1 | 10 | 69 (59 to 93) | 79 (69 to 85) |
| libvirt | 8 | 6 | 89 (86 to 107) | 91 (83 to 106) |

So the pause is up to about 10 ms longer, though the bare driver's two runs differ by as much. That includes the sweep that emulated guests
[have lost](bugs/emulation-loses-writes.md), and the two were not timed apart. The `twins` lab was cut short after a few moves of each build. It gave
22 to 29 ms before and 35 and 53 after, and under libvirt 58 to 70 before and 85 and 95 after. The newer lab also compares each move's memory.

## What is left

After `READY` the source cannot abort, so a resume, a reset or a change of device there is not undone. An edit of the stored
definition is [sent on](bugs/late-edit-stays-at-source.md).

## Why each obstacle keeps a guest back

| obstacle | why |
| --- | --- |
| a block job | It does not travel. |
| a qcow2 image with no device, or under a node other than `qcow2`, `throttle`, `copy-on-read` and `compress` | The agent could not open it again if QEMU dropped it. |
| a qcow2 image on a SCSI controller with an I/O thread, before QEMU 10.0.10, 10.2.3 or 11.0.1 | To open it again could hang that QEMU. |
| under libvirt, a stored bitmap, as of a checkpoint, and a second qcow2 disk | A storage outage in its copy would cost it that disk. |
| under libvirt, a `virsh reboot` that it has yet to obey, or such a `virsh shutdown` of the last 15 minutes | Only its source would know to restart it. |
