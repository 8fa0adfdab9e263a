# A snapshot in a bare QEMU's pause is not noticed

**Found by** the work on `snapshot-in-copy-loses-writes`. QEMU accepts `blockdev-snapshot-sync` on a guest that is
stopped for its switchover. The destination has the old image open, so the guest writes to what the operator takes for a
snapshot.

**Cause.** The disks are last compared before the stop. QEMU has no lock or event for such a change.

**Fix.** An empty overlay on each disk makes QEMU refuse it, from just before the stop until the source resumes or ends.
libvirt had the same gap once its job was over, and has the same fix. See [the design](../others-acts.md).

**Test.** `aSnapshotIsKeptOutOfThePause`, in `QemuHazardsIT` and `LibvirtDriverIT`.

**Cost.** A command for each disk before the stop, and one more in the pause of a move that is aborted.
