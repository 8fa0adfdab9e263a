# A write to a shut-off guest's RBD image was lost if Ceph noted no times

**Fixed. Found by** a model-run comparison of the product with Ceph's settings.

**How it showed.** An image with no object map was written after `waves prepare`, in a pool with `rbd_mtime_update_interval` 0. The guest arrived without the write, and `--delete-all` would have deleted the old image.

**Cause.** The agent took for granted that a client renews the image's time each minute. That is each client's own setting.

**Fix.** The attempt [compares such an image by hashes](../current-copies.md), and ends if anybody opens it after that. The old image is marked as kept.

**Cost.** One more reading of the image's data at both ends. The wait of two minutes after a write is gone.

**Test.** `RbdMovesIT.anImageWithNoObjectMapAndNoTimesArrivesWithEveryWriteOrNotAtAll`.
