# A set-aside image was deleted from under a shut-off guest's overlay

**Found by** a model-run reading of `Deletions`, and shown with real agents.

**Cause.** A shut-off domain's definition does not name its backing images, or the path of a pool's volume, so `disks --delete` did not see them.

**Fix.** It reads each chain from the images' headers, as libvirt will (`LibvirtHost.definedDisks`).

**Test.** `LibvirtDiskMovesIT.anImageOnWhichAShutOffGuestRestsIsNotDeleted`.

**Cost.** A burst of orders reads one header for each image of the host's domains. Nothing is deleted while one of those does not answer.
