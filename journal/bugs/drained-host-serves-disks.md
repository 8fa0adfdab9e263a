# A drain called a host empty that served other guests' disks

Fixed. `ServedDisksTest` shows it.

**Problem.** `--when-empty` may reboot a host, and `DrainRows` set aside the one reason that concerned disks. Outside the hall of the
evacuation nothing even looked for them. VMs that are shut off on the host were named nowhere. Strays already counted.

**Options.**

| option | outcome |
| --- | --- |
| Every doubt of a safe rack | Too much. A store with no `racks` stands beside every host of its hall, so no host there could ever be patched. A host that the files lack says nothing of a host that they have |
| Only what the host itself is seen to serve | Too little. A Gluster brick cannot be traced, and the drain of a whole rack is followed by cutting its power |
| What it serves, disks that cannot be traced unless their store is elsewhere, and stores that the drain takes down | Chosen. `DiskRules` already decides the last, to move disks |

Where every host runs a Ceph OSD this blocks every drain, and only the operator knows whether the replicas suffice.
So the drain says why it is blocked, and `--redundant-storage` takes that word, on a repeat of the open drain too.
