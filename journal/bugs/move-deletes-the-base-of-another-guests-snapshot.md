# A move deleted the image on which another guest's snapshot rested

**Fixed. Found by** a model-run test of linked clones on real libvirt.

**How it showed.** A clone took a snapshot, and was then freed from its base with `blockpull`. The owner of the base moved, `--delete-all` followed, and the clone could no longer be reverted.

**Cause.** The files of another guest's snapshots counted, but not the chains beneath them. The check before a deletion read no snapshots at all.

**Fix.** One reader follows every chain of every definition, snapshot and saved image. See [Who needs an image](../who-needs-an-image.md).

**Cost.** Each stream and each settling reads all domains of its host once.

**Tests.** `LibvirtImagesIT.aSnapshotStillRestsOnABaseThatItsGuestHasLeft`, and `ImageUsageTest.anImageThatAGuestMissesUnderItsOldNameIsNotDeleted`.
