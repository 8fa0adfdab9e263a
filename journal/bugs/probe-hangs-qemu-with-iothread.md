# The probe of a disk hangs a QEMU that has an I/O thread

**Found by** killing the source's libvirt daemon in the pause of a guest with `virtio-scsi` on an I/O thread. The move was
aborted, and the guest stayed stopped for good: its QEMU never answered the `blockdev-add` of the probe before the resume.

**Cause.** QEMU opens a qcow2 image in the thread that serves its file. That thread wakes the main one, and only then lets go of
the graph's lock. If the main thread gets to wait for that lock first, nothing wakes it again. QEMU's commit e3082ab3b3 fixes the
lost wake-up, and 10.0.2 lacks it. With QEMU on one core the first or second probe hung, and on two cores the fortieth.

**Wrong guess.** The new latches were suspected first. Their files are the main thread's, and 1,000 of them on one core, over
a disk that an I/O thread was writing to, hung nothing.

| option | why not |
| --- | --- |
| move the disk to the main thread for the probe | QEMU refuses that for a node that a device uses. |
| wake the main thread from a second monitor | libvirt has only one. |
| refuse guests with I/O threads | They are common, and only an aborted switchover probes. |
| open the file as `qcow`, which also checks its signature | Some distributions leave that driver out. |
| **open it as `vpc`** | |

**Fix.** A QEMU with an I/O thread has each file opened as `vpc`. That reads its first and last sector in the main thread,
and says either that it could not, or that the format is wrong. 1,000 such probes on one core hung nothing.

**Test.** `QemuHazardsIT.aDiskInAThreadOfItsOwnIsProbedWithoutHangingQemu`.

**The repair.** This probe finds storage that is away, but not storage that fails only on an image's tables. QEMU then drops that
disk at the `cont`, and the repair has to open it as qcow2. That was tried on a stopped guest, with QEMU on one core.

| device with an I/O thread | opens |
| --- | --- |
| `virtio-scsi` | The fifth hung QEMU. |
| `virtio-blk`, which gives its disk back to the main thread at a stop | None of 500 did. |

So a guest with a qcow2 image on such a SCSI controller is listed as cold, unless its QEMU has the fix: 10.0.10, 10.2.3, 11.0.1 or
later. No command tells of that fix, so this goes by the number, and a distribution's backport is not seen. That closes the bug.
`QemuHazardsIT.anImageWhoseRepairCouldHangQemuIsAnObstacle` shows the rule.
