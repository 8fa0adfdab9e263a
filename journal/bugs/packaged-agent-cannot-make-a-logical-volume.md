# The packaged agent could not make a logical volume

**Fixed. Found by** a model-run comparison of the product with LVM's source, and shown on real LVM in a small Linux guest. `waves-lvm` could neither create nor release a volume.

**Cause.** The agent's unit makes `/etc` read-only, and LVM archives its metadata in `/etc/lvm` before each change.

**Fix.** The unit lets the agent write `/etc/lvm`. Turning LVM's backups off instead would leave `vgcfgrestore` with metadata that lacks the new volumes.

**Test.** `AgentUnitTest`. The trial on real LVM imitated the unit's mounts, and ran no systemd.
