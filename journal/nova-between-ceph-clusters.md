# Nova's RBD disks between Ceph clusters

**Problem.** Most OpenStack clouds keep their disks in Ceph. If that cluster stands in the hall that loses power, the hall is not empty until the disks have left it too.
The agents can [move RBD images](../docs/ceph.md) under plain libvirt. Under Nova they refuse to, and **this design was not built**. It comes from reading Nova 31's source.

**What holds today.** Nova takes any two hosts with `images_type = rbd` for sharing storage, and builds a server's definition from its host's settings at each start.
So a server may go only to a host whose Nova has the same cluster and pool. `checks/nova two-cephs` tries that on two real clusters.

**What a move between clusters needs.**

| step | why |
| --- | --- |
| `SameNovaPool` must ask for the pool to which the disk is copied, and not for the source's | The destination's agent has a store, and its Nova has `images_rbd_pool`. Nothing makes them agree, and Nova would make a fresh disk if they did not |
| The copy must get the name `UUID_disk`, or the move must fail | Nova looks nowhere else. `Relocation` compares only the paths of files |
| The offered definition must get the new monitors and secret | Nova 31 leaves the source's in it. Relocation already does that for plain libvirt |
| A deletion must reach both clusters | Nova removes `UUID_disk*` only from its own pool. The driver's `waves_reap` goes to both hosts, but a seed has another name |
| A config drive must be copied too | It is the read-only image `UUID_disk.config`, and the agents copy only RBD images that a QEMU writes |
| Shut-off servers need a reader that is not their QEMU | The agents refuse a shut-off guest's RBD disk under plain libvirt too |
| Glance needs a store in the new cluster | A disk is usually a clone of its image. Without that parent the copy is flattened, and each later snapshot of the server is a full upload |

A rollback should need nothing new. With shared block storage Nova removes only the destination's folder, and the agent takes its own copy back.

**References** read an RBD image only in a pool that the agent has as a store. Nothing refuses them for Nova's servers, but they were not tried there:
the lab's guests run from their initial ramdisk, so none of their memory equals a disk block.
