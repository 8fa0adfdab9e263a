# A saved guest left its hot-plugged RBD disk in a rack that was called safe

**Found by** a model-run test on real Ceph, after OpenNebula's reports 4048 and 1955.

**How it showed.** A guest got a second RBD disk with `virsh attach-device`, and was saved. Only its first disk moved. The old cluster's rack was called safe, and once that was off the guest could not be restored.

**Cause.** A shut-off guest's disks were read from its stored definition, but libvirt restores from the one in the saved image.

**Fix.** `SavedDisks` adds the saved image's disks wherever a shut-off guest's are listed: for its storage, its copies, and the check for two writers. The plugged disk moves, and the saved image names its copy.

**Cost.** One more call to libvirt for each shut-off guest that is examined.

**Test.** `LibvirtShutOffIT.aSavedGuestUsesTheDisks…`. The move of such an RBD disk was run on real Ceph, and has no test in CI.
