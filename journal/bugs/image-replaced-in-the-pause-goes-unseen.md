# An image that is replaced in a guest's pause goes unseen

**Partly open. Found by** a reading of [the check of open files](../open-files.md).

**Cause.** The source compares each path with the file that QEMU has open until just before the stop. An agent without `CAP_SYS_PTRACE` compared no block device at all.

**Fix for devices.** A device that is open keeps its number. So an agent that cannot see QEMU's files remembers the number that each path first led to, and lists the guest if that changes.

**Tried.** Refusing every guest on a device where the capability is missing, in 8960ee47. The manual lets an operator remove that capability, and the agents of `checks/zoo` run without it, so promised kinds would no longer have moved.

**Weighed for the pause.** One more comparison before the source is ready would abort the move, but would not help the guest. libvirt's QEMU opens a writable image anew, by its path, whenever it takes the disk back or over.
So the guest gets the other file on either host. Both hosts would have to refuse the resume until the file is back, and libvirt resumes a source by itself when a migration fails. That was not built.

**Left.** A file that is replaced between the stop and the resume, and without the capability, a device that was replaced before the agent first looked.

**Tests.** `QemuVolumesIT.aDeviceThatIsReplacedWhileTheAgentWatchesIsFoundWithoutSeeingOpenFiles`. `norIsOneWhoseImageIsReplacedInItsPauseHandedOver` is expected to fail.
