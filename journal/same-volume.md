# A destination proves that each disk is the same volume

**The problem.** A guest on iSCSI `/dev/sdb` was reported moved, and ran on another volume, because its destination had logged in to its
targets in another order. On system-mode libvirt with two loop devices, its disk began with `aa` before the move and `bb` after it. Neither
QEMU nor libvirt compares anything but names. The same holds for a path on two different mounts, a server's name that each hall resolves
for itself, and a start program that swaps two drives.

## Options

| option | why not, or why |
| --- | --- |
| Refuse kernel names such as `sdX` and `dm-N` | It mends one case. `/dev/mapper/mpatha` and `/mnt/vms` are names too. |
| Compare some blocks at both ends | Two guests of one template agree in nearly every block, and that is the likeliest mistake. QMP cannot return a disk's bytes either. |
| Write a nonce at the source, and read it at the destination | The only proof that needs no assumption. For a raw disk there is nowhere to write. For qcow2 an internal snapshot would do, but it holds QEMU's lock for as long as the image has tables, and a crash leaves it behind. A check must not be what harms the guest. |
| Probe QEMU's lock on the file | The packaged agent may not open guests' disks. |
| **Compare what each kernel knows of the storage** | Chosen. It reads only `/sys` and `/proc`, and it needs no privilege. |

None of the rejected ones was built. A nonce *beside* a shared file [came later](bugs/replica-at-the-same-address-passes-for-the-volume.md).

Each host gives a volume **ids**, any one of which is enough, and **marks**, which must not differ. A WWID is both. An inode is only a mark, since
a replica that was sent by snapshots keeps its inodes. With no id in common the answer is "cannot prove", not "differs", and only then does the operator's
`&same=` count. Under libvirt the names come from the definition, before anything starts. Under bare QEMU they come from both QEMUs' block graphs, since
only the start program knows what it opens. That gave the bare driver a handshake, so its agents of two releases do not move guests between them.

## What was wrong at first

- I read the disks from the definition that libvirt sends to a destination. It lacks the backing files that libvirt found by probing, so
  a different base image passed. They now come from the live definition.
- A host's own address looked like a good id for a file that it exports. But nearly every libvirt host owns 192.168.122.1, and two local files then
  matched. An id that rests on the host's own address now matches only one that does not.
- A local virtual disk has a WWID such as `t10.ATA QEMU HARDDISK QM00001` on every host, and a copied LUN keeps its LVM ids. So only remote devices
  and worldwide kinds of WWID count, and a map is also known by what it rests on.
- Two of the storage-outage scripts reach one NBD server through a `socat` on each host, which by names alone cannot be known. The agent now follows such
  a relay in the kernel's table of connections. It follows no other program, since a storage daemon also has one connection in and one out, and
  may serve any image by it.

## What it assumes

One address that neither host owns leads to one server from both halls, and WWIDs are unique. Some software targets hand out the same WWIDs by default, so one that
names no maker counts only together with its server's address.
A bare QEMU's `vhost-user` disks are not block nodes, and are not seen.

**Not tried:** real iSCSI, Fibre Channel, NVMe, Ceph or NFS. The parsers of their `/sys` and `/proc` files are tested on files written from the kernel's formats.
Loop devices, FUSE mounts, NBD and plain files were tried with real QEMU and libvirt, under emulation.

**Tests.** `VolumesTest`, `BlockDevicesTest`, `QemuVolumesIT`, `LibvirtFitIT`.

## The proof for each kind of disk

| a disk | is the same if both hosts have |
| --- | --- |
| a block device | one WWID. A partition, or an LVM or other map, goes by its own id and the WWIDs beneath it |
| a file on NFS, SMB, CephFS, Gluster or Lustre | one server's address, export and path, and the same inode where the agent can see it |
| a file on GFS2 or OCFS2 | one WWID, and one path |
| a local file that is only read, such as an ISO | the same content, which the agent must be able to read |
| NBD, iSCSI, Ceph and other network disks | one server's address, and one name. A socket that `socat` relays counts as where it leads |
