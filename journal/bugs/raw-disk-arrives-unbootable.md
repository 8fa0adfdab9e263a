# A server with a raw disk could not be started after its move to a qcow2 host

**Found by** a model-run test of shut-off servers under Nova. The source had `images_type = flat`. The move was confirmed, and the owner's start failed with "Image is not in qcow2 format".

**Cause.** Nova defines a server anew at each start, and a qcow2 host takes every file for qcow2. Nova's own cold migration converts the disk, and the driver skipped that.
The agents told only Ceph from files. A live migration had the same fault, which would show at the next start. A guest could also have written a qcow2 header of its own for that host to obey.

**Fix.** The driver tells the agent its `images_type`, `instances_path` and volume group. `NovaFindsDisks` is a need that the survey and the arrival both judge, for running and shut-off servers.
It replaces the check for Ceph hosts, which only the arrival made. The driver now writes its file before it has reached Ceph, so a Ceph host is never taken for one that keeps files.

Converting was not built. It would rewrite a whole disk after the commit, where a full filesystem would strand the server, and it cannot help a running guest.

**Cost.** Raw disks and logical volumes no longer move to a host whose driver is older.

**Tests.** `NovaFindsDisksTest`, and `checks/nova --local raw-disk`. Logical volumes and other folders of instances have only the unit test.
