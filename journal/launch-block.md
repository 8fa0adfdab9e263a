# Keeping a leaving guest from starting, whatever its definition says

**The problem.** [The bar](shut-off-guests-on-hosts.md#the-bar) is part of the stored definition, so `virsh define`, `snapshot-revert` and `virsh create` all get around it.
Locks on the images covered that only for local files, and only while the agent lived. On a block device, 2 of 9 forced starts of `checks/shut-off-guests` left the guest on both hosts. The same was seen on RBD.

## Options

| option | result |
| --- | --- |
| Refuse shut-off guests on devices and RBD. | The manual says that they move, and shared disks and dead agents would stay open. |
| Take the disk away: rename the RBD image, deactivate the volume, and have a second process hold the locks of files. | Not built. It is three mechanisms, a device with no volume program has none, shared disks have none, and a forgotten attempt would leave a guest without its disk. |
| A libvirt hook that refuses the start. | Not built. It is the documented way, and could give a good message. But root must install it and reload the daemon, so a host that was only upgraded would have no fence. |
| Make each new definition fail, as `EditStop` does for a moment. | Not built. `virsh create` stores no definition, and owners' edits are promised to follow the guest. |
| A folder in place of the domain's pid file. | Not tried. By libvirt's source that fails a start before the disks are looked at, so a plain start would lose the bar's message. |
| **A folder in place of the draft of the domain's status** | Chosen. |

libvirt writes `/run/libvirt/qemu/VM.xml.new` after it has forked QEMU's process, and before it lets that run or changes the owner of any image. On libvirt 9.0 and 11.3 these all failed on the folder, in about 0.25 s:
`start`, `create`, a revert to a running snapshot, a revert with `--running`, a start after `undefine` and `define`, and a start after the daemon was killed. The disk's time of change stayed the same.
With the bar in place, a plain start still failed first on the bar, with its words.

The cost is a reliance on a name that libvirt does not document. `LibvirtShutOffIT` fails if a libvirt names its draft otherwise.

## Details

- The folder is made by building a storage pool at its own path. A pool on the folder above would open each file there, and closing `driver.pid` would drop the daemon's lock on it.
- The first version checked that the agent could see the folder. The lab's daemons have a `/run` of their own, as one in a container may, so the agent now goes by its own note.
- The block also proves to a later agent that a definition without a bar has not run. That agent bars it again and passes the edit on, where it used to take it for a stranger's.
- A saved guest gets no block. Its fence is in its image, which a new definition leaves alone, and it acts only once QEMU runs. A block would come first, and every plain start would fail with "Is a directory".
- A guest that runs must never have a block. By libvirt's source, a daemon that restarts kills a guest whose status it cannot write. So the agent looks before and after it makes the folder.
- If the log has forgotten the attempt, the agent removes the block as it joins, and leaves the bar for the operator.

## A running guest

An owner could destroy the stopped source of a live migration and boot it again, while the log gave the guest to its destination.

| option | result |
| --- | --- |
| A block. | Not built. The stopped QEMU may be the guest's only copy, and a daemon that restarted would kill it. |
| A bar from before the copy. | Not built. libvirt's job keeps it from being added during the copy, so it would stand for minutes, fail every ordinary restart meanwhile, and show in every saved definition. |
| A bar in the pause, before `READY`. | Not built. It would add a synced write of the definition to every guest's downtime. |
| **A bar 0.1 s after the confirmation, and in any case before the agent destroys the source's copy** | Chosen. A usual switchover is over by then. `virsh destroy` alone took 0.23 s here. |

## What is left

- A running guest's source has no bar if its agent dies within 0.1 s of the confirmation, and a new definition removes that bar. Nothing keeps anybody from resuming the stopped QEMU itself.
- Nothing refuses a write to an RBD image in the switchover. `rbd lock add` or a rename would, and were not built: either would leave a guest without a disk that it can write if its attempt were forgotten. The old image is kept.
- A reboot empties `/run`. The bar then stands alone until the agent has joined.
- An owner who discards a saved guest's image and gives it a new definition meets only the locks on its files.
