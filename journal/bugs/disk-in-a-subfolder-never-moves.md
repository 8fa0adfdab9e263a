# Under system libvirt, a disk in a subfolder could not move

**Found by** a model-run test with the packaged agent's user and umask.

**Cause.** The agent made the subfolder and the copy for its own group alone. libvirt changes the owners only of files,
and not always.

**Fix.** A subfolder gets its parent's group and mode, and anybody who reaches it may enter it. A copy gets the group of
the folder in which QEMU listens for the agent. The original's group was tried first, and failed: on Debian that is
`kvm`, to which the agent does not belong.

**Test.** `DiskIdentityIT.whoeverMayUseADiskFolderMayUseTheFoldersThatAreMadeInIt` and
`aCopyHasTheGroupThatTheAgentSharesWithQemu`.

**Cost.** None.
