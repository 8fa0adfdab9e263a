# The source of an image on another mount never finished its move

**Found by** a model-run test of disks, with a second file system below the disk folder.

**Cause.** The image was renamed into `.waves` only after the landing, and no rename crosses mounts.

**Fix.** Each stream first tries that rename with an empty file. Such an image is set aside in its own folder, under a
hidden name. The destination tries its hard link in the same way, and refuses before it seeds.

**Test.** `DiskIdentityIT.anImageOnAnotherMountInTheFolderIsSetAsideThere` and
`aCopyThatCouldNotBeGivenItsNameIsNotSeeded`.

**Cost.** A few file operations as each stream opens.
