# Other versions of QEMU and libvirt

**Problem.** The agent took only QEMU 10.0 to 11.0 and libvirt from 11.3, which leaves out Ubuntu 24.04 and RHEL 9.4.

**Rule.** A running QEMU is asked: for a migration parameter of 8.2, for `blockdev-set-active`, and for the property that replaces the hold.
Numbers remain where nothing can be asked: two of QEMU's bug fixes, a host with no QEMU running, and libvirt's floor.

## What was run

All under emulation. The two other QEMUs were built from source.

- **8.2.2** had QEMU's commits 86a9ae80cc and 03bfc2188f, and the agent's refusal of its emulation was lifted. They touch only emulation's tracking of writes.
- **11.2.0** was made to ignore `migrate`'s parameter `detach`, which libvirt 11.3 sends and QEMU 11.0 removed. No later libvirt could be had.
- **libvirt 9.0** is Debian's, and stands in for 10.0, which could not be had. It lacks `shared_filesystems`, so its guests had no disks.

| what failed at first | mended by |
| --- | --- |
| 8.2: a bare destination took the disks' locks on arrival, so an abort could not resume the source | `late-block-activate` |
| 8.2: no node can be added inactive | The option is left out. A probe that then conflicts shows that the image is active, and not at risk. |
| 8.2: a dropped image keeps its right to write, so it cannot be opened again beside itself | The device first gets a `blkdebug` node that fails all I/O. A `raw` node of no size was tried first, and forbids a resize. |
| 8.2 wakes a guest that sleeps in its copy, and libvirt then waited for good for its stop | The agent suspends it, and libvirt resumes it. |
| libvirt 9.0 does not turn the hold on | a monitor command before Perform |
| libvirt 11.3 turns it off if the destination does not know it | The agent adds it to the destination's cookie. |
| libvirt 9.0 has no `autostart --once` | It counts as off, and a guest that has it is refused there. |
| 11.2: warnings about `-mon` hid a failure's cause | They are left out. |

What still fails of the drivers' tests, which are written for 10.0.2 and 11.3:

| under | tests | why |
| --- | --- | --- |
| libvirt 9.0 | those with a disk or `autostart --once` | see above |
| 8.2 | those whose disks are now listed as cold there | One, a qcow2 disk on a SCSI controller's I/O thread, aborts that QEMU if it is probed. |
| 8.2 | a sleeping guest stays asleep; a block job is refused in a bare pause | It is woken. The job is begun. The agent is then meant to cancel the copy, which has not been run. |
| 8.2, 11.2 | those that expect certain words, or a trace event | They differ. |
| 11.2 | libvirt resumes a guest without its disk | It does not resume it. |

Under 11.2 an overlay that had run without its dropped base seemed beyond repair, and was listed as a fault of the agent. A trace of the commands
showed "Node has active parent node": the `cont` had made the disk's latch active. Both drivers remove the latches before a repair. Only the test did not.

## A hold for the newest machine types

From 11.1 QEMU waits for an acknowledgement only if a device asks for one. These were weighed by its source, and not built.

| option | why not |
| --- | --- |
| set `switchover-ack-legacy` at run time | The migration object is not in the tree that `qom-set` reaches. |
| a bitmap that never drains | It needs the capability `dirty-bitmaps`, which libvirt turns off as it begins. It would serve bare QEMU. |
| a threshold of zero | An idle guest reaches it. |
| read the stream only while much is left | QEMU's buffers hold more than an idle guest has left. |

So such a guest is listed, with the two cures. Both need a reboot.
