# A Ceph cluster is known by its fsid, and its machines by its own maps

**The problem.** An RBD disk names some of its cluster's monitors and none of its OSDs. The agent took a host for one of the cluster's
machines only if it ran an OSD that was connected, at that moment, to a monitor that the disk named. On real Ceph, racks were called safe
that held the guest's only OSD, an OSD that was restarting, or two of three monitors. OSDs on machines with no agent raised no doubt at all.

**The rule.** The agent of the guest's host runs `ceph mon dump` and `ceph osd dump` with the guest's own login, about once a minute for each
cluster. `profile rbd` allows both. The disk lists `ceph-FSID` among its servers, and the host lists a forward from that name to each address in the maps.
From there the leader's existing rules apply: a host with such an address is occupied, and an address that is no host's and no store's leaves
every rack unknown. If the maps cannot be read, the disk may be served anywhere, as on Gluster, until its row names a store.

| question | options | chosen, and why |
| --- | --- | --- |
| Who reads the maps? | the Ceph hosts' agents; the leader; the guest's agent | The last. Ceph's machines may have no agent, and a scheduler has no key. The guest's host always has a working login. |
| With which key? | a new option; the guest's | The guest's: from libvirt's secret, or else the host's keyrings. It needs no set-up, and is sure to reach the guest's cluster. |
| Where are the addresses listed? | with each guest; once for each host | Once. 200 guests on a cluster of 400 machines would pass the 1 MiB limit of a listing, and each new OSD would log every VM again. |
| Which OSDs count? | those that are up; those that are in; all but the destroyed | All. One that is down may be restarting, and one that was marked out may hold an object's last copy. |
| Only the OSDs of the image's pool? | by the CRUSH rule; all | All. It errs only towards "not safe", and needs no reading of CRUSH. |

A map can be a minute old. So a host that runs a Ceph daemon also lists a forward from each monitor that it is connected to, at every listing.
Before, it listed those monitors' addresses as its own, which hid a monitor on a machine with no agent.

**Limits.** A new OSD on a machine with no agent counts only after up to 80 s. The kernel keeps the key of a mapped RBD device or a CephFS
mount, so those need a declared store. Only Ceph 16 was run.

**Tests.** `CephIT` on real Ceph, `DiskServersTest.anRbdDisk…`, `ServedDisksTest.aCephDiskCounts…` and `noRackIsSafeWhileAMachineOfACephCluster…`.
