# Under system libvirt, a disk in a subfolder could not move

**Found by** a model-run test with the packaged agent's user and umask.

**Cause.** The agent made the subfolder and the copy for its own group alone. libvirt changes the owners only of files,
and not always.

**Fix.** A subfolder gets its parent's group and mode, and anybody who reaches it may enter it. A copy gets its
original's group, if the agent belongs to that.

**Test.** `DiskIdentityIT.whoeverMayUseADiskFolderMayUseTheFoldersThatAreMadeInIt` and `aCopyHasTheGroupOfItsOriginal`.

**Cost.** A new field in the source's offer.
