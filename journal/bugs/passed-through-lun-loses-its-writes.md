# A LUN that was passed through lost every write after its first pass

**Found by** a model-run test of block devices and iSCSI. The new LUN lacked 594 of 1,185 synced writes, while status said "moved".

**Cause.** libvirt gives a disk with `device='lun'` the device `scsi-block`, which hands the guest's commands to the LUN. They pass QEMU's dirty bitmaps by, so every round was empty. Nothing looked at the type of the device.

**Fix.** A disk is copied only if [the table of proved kinds](../proved-kinds.md) lists its device and its role. The survey names any other. A shut-off guest with such a disk is no longer told to start.

**Cost.** Such a guest does not move until it is given the LUN with `device='disk'`. The manual never promised that it would.

**Test.** `ProvedDevicesIT` and `DefinedTraitsTest`.
