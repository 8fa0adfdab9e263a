# A guest's DIMMs took no room on its NUMA node

**Found by** a model-run test. A guest that was bound to node 0 booted with 128 MiB and got a DIMM of 384. `survey --write-site` gave it `node0_mib=128`.

**Cause.** `Allotment` added up the guest's NUMA cells, which leave out memory devices. A destination's own check used the same sum.

**Fix.** Each DIMM, and the plugged part of each virtio-mem device, counts like the cell that it is plugged into, or by its own `pagesize` and `nodemask`.
An NVDIMM is a file, and takes no room.

The same code counted a bare `<hugepages/>` as 2 MiB pages. libvirt takes the size of the host's default hugetlbfs mount, and so does the agent now.

**Tests.** `AllotmentTest.memoryDevicesTakeRoomLikeTheNodeThatTheyArePluggedInto` and `hugePagesOfNoStatedSizeAreThoseThatTheHostHasMounted`.

**Limits.** The agent reads the mounts, and not `hugetlbfs_mount` in `qemu.conf`. A survey asks destinations for the size that the guest has at its source.
