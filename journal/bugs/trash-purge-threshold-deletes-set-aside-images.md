# `rbd trash purge --threshold` deleted the images that were set aside

**Found by** a model-run test of Ceph.

**Cause.** The agent relied on an expiry in 2100. With a threshold, Ceph removes images from the trash whatever their expiry, also those that are marked as kept.

**Fix.** An image joins an RBD group of its own before it goes to the trash, and Ceph removes no image that is in a group. The agent removes the group just before it deletes the image.

| tried on Ceph 16 | outcome |
| --- | --- |
| A group for each image | The image survived the purge, and was restored whole. |
| One group for all | The same, but in a namespace `rbd group image rm` cannot name an image that is in the trash. |
| A snapshot | The same. It was rejected, since a restored image would keep the snapshot, grow with each write, and be unable to move again. |
| A new name, outside the trash | Not tried. The manual and operators' scripts rely on `rbd trash restore`. |

**Cost.** Such a purge ends with an error that names groups. A restored image's group must be removed before `rbd rm` takes the image. Images that an earlier release has set aside are in no group.

**A bug of the fix.** A model-run test then found that the `rbd` of Ceph 20.2.4 refuses to put a member of a group in the trash, so no move settled. That of 18.2.7 does not refuse.
On that refusal the agent now removes the group, and moves the image without it.

**Left.** Under such a client, a purge with a threshold still removes the image. The snapshot is the thing to try next there.

**Tests.** `RbdMovesIT.aSparseImageSendsOnlyItsDataAndGoesToTheTrash` and `RbdPoolTest`.
