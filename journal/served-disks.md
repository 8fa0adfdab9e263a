# A rack that serves a disk is not safe

**The problem.** A guest had an NBD disk at the address of a host in the hall, as guests do where Ceph runs on the hypervisors. It moved, the rack was
called safe to power off, and ending that host gave the guest I/O errors. The rack also held a VM that was shut off, which nothing named.

**The rule.** Each listing gives the addresses that serve each guest's disks, and the host's own. A host of the hall is occupied while the two meet,
and so is a rack in which a VM's `store` stands. One verdict on hosts already fed `racks`, status, the page, the metrics and the events, so the rule went there.

| option | why not, or why |
| --- | --- |
| `stores` alone | It is right only if the operator already knows. It stays for storage on machines that have no agent. |
| Connections into each host | A guest that is idle, or between two tries, has none. And any connection, such as ssh, would count. |
| Address and port, with a listener behind it | A server that is restarting would make its rack safe, and a forwarded port has no listener. |
| **Addresses** | Chosen. It errs only towards not safe: a monitor that was retired still counts while a running guest's definition names it. |

A Ceph disk names only monitors, and its data is on the OSDs. So a host that ran an OSD also served at the addresses of the monitors that it was connected to. That [proved wrong](ceph-clusters.md).

**What is logged.** Listings alone had two holes. A new leader never hears a silent host, whose guests run on. And a guest leaves its source's listing before it is in its
destination's. So the log has each VM's servers, which costs one record in most VMs' lives. A host's own addresses need no record, since its rack is unknown while it is silent.

**Hung storage.** Following a path can wait for ever on a dead mount, and a listing that waits makes its whole host silent. So each disk is looked up aside, the first time
with a second's patience. A guest that has never been traced leaves every empty rack unknown, unless the files give it a store.

**A store in the way.** A VM whose store stands in what is being emptied is blocked, or the plan would say that a hall fits which can never lose power. My first rule was every
VM whose store is in the hall. That would strand a whole site on its `return`, once its disks were in the second hall, and would stop an evacuation of one rack for a store in another.

**Not tried:** real Ceph or NFS. A disk behind an address that floats between hosts counts only for the host that has it now.

**Tests.** `ServedDisksTest`, `DiskServersTest`, `VolumesTest`.
