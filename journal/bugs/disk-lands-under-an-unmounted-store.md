# A disk landed under the mount point of a store that was not mounted

**Found by** a model-run test of guests and their disks.

**Cause.** Any folder at the store's path passed for the store.

**Fix.** A folder that no agent has used, and that is neither a mount point nor on a shared mount, is refused if the
store that the disk leaves is another kind of mount, or if this seed had copies there. To refuse every such folder was
declined, since a host may export a store from its own file system.

**Test.** `FoldersTest.aPlainUnusedFolderIsNotTakenForAStoreThatShouldBeMountedOnIt`.

**Cost.** A host that serves a store itself may need its `.waves` made by hand, which the refusal says.
