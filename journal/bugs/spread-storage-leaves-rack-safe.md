# A rack was safe while it held the only brick of a guest's Gluster volume

**Seen** with Gluster 10.3, libvirt 11.3 and an emulated guest. Each host mounted `localhost:vms`, as is usual where Gluster runs on the hypervisors. The guest moved, and the
rack with the brick was "safe to power off".

**Cause.** A disk with no known server counted as a disk with no server. The same held for ceph-fuse, GPFS, Lustre's data servers, DRBD, `/dev/nbd0` and vhost-user. A bare QEMU's vhost-user
disk was not even seen, since it is no block device of QEMU's, so a destination could attach another volume. And a guest whose look-up failed was not doubted if the log had any server for it.

**Fix.** Such a disk has the server `*`. That goes into the log like an address, so the doubt outlasts a failover with the guest's host silent. While a VM with no `store` has one, every empty rack is unknown.
A vhost-user device has no id, so it moves only with `&same=`.

| option | why not |
| --- | --- |
| Find bricks by their processes, as for Ceph's OSDs | It mends one product of many, and each needs its own reader. |
| Doubt every local socket and loopback address too | A proxy may be behind one, but so is every plain `qemu-nbd` of the guest's own host. The manual says that only `stores` can tell. |

**Tests.** `VolumesTest`, `ServedDisksTest`, `QemuVolumesIT`.
