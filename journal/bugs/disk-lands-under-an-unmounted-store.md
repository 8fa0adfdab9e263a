# A disk landed under the mount point of a store that was not mounted

**Found by** a model-run test of guests and their disks.

**Cause.** Any folder at the store's path passed for the store.

**Fix.** A folder that no agent has used, and that is neither a mount point nor on a shared mount, is refused if the
store that the disk leaves is a mount point or another kind of mount, if `/etc/fstab` lists a mount for it that is missing,
or if this seed had copies there. The first fix compared only the kinds, and so missed a missing ext4 on an ext4. To refuse every such folder was
declined, since a host may export a store from its own file system.

**Test.** `FoldersTest.aPlainUnusedFolderIsNotTakenForAStoreThatShouldBeMountedOnIt` and `MountsTest.aFolderWhoseListedMountIsMissingIsKnown`.

**Cost.** A host that serves a store itself may need its `.waves` made by hand, which the refusal says.
