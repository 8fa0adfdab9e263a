# A disk that was plugged or unplugged at the wrong time had its guest listed for a cold move

Both are fixed. One libvirt host was drained of 21 emulated guests. Each had one of seven changes made to its disks: during its
seed, as its attempt began, or in its memory copy. Three ended up blocked.

**Plugged.** The attempt was rightly refused, since its seed lacked the new disk. But the ledger took disks only from a listing
that no finished attempt had overtaken, and the busy host had none. The guest used up its three tries in five seconds.
What a running guest has open does not depend on other guests' moves, so any listing of the incarnation now counts for that.

**Unplugged.** libvirt closes an image once, after the device has gone. The agent's export still held it, QEMU refused, and libvirt
only logged that. The image stayed locked until the guest's end, and an image with no device keeps a guest from moving.
When a stream ends, the agent now closes each node that has its bitmaps and is no longer in the live definition.
Having no device is not enough, since an image that is being mended has none either. Under bare QEMU the owner sees the refusal,
and may want to plug the node in again, so nothing is closed there.

One source crashed in that run. The test itself wrote through the monitor's `qemu-io` during the final copy, which no stopped guest can do.
