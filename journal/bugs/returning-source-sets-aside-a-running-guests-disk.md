# A source that came back set aside the image on which a guest ran

**Found by** a model-run test under system libvirt.

**How it showed.** A source lost power as its guest landed. The operator later copied the disk back over the old image, and booted the guest on another host. The source came back and renamed that file.

**Cause.** `Shelf.take` went by the inode, and by the source's own domains.

**Fix.** The source keeps [a pulse](returning-destination-deletes-a-running-guests-disk.md) on each image's note while it sends. It leaves an image that was written after that, or that stays open.

**Test.** `DiskIdentityIT.aSourceLeavesTheImagesThatAreInUseAgain`.

**Cost.** An image that a backup has locked at the landing stays in its place, with a warning in the agent's log. So may one whose move an earlier release's agent made. It must be removed before its guest moves back.
