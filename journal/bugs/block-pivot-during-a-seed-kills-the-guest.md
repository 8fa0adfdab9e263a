# A pivot during a seed killed the guest

**Found by** a model-run test of owners' acts on guests whose disks move.

**Seen.** `virsh blockcommit --pivot` succeeded, and QEMU aborted on `!bdrv_dirty_bitmap_busy`.

**Cause.** An export marks the bitmap that it serves as busy. A pivot moves the export to the new node, and libvirt then deletes the old one with that bitmap.

**Fix.** Every round's bitmap is served from a copy on an empty node, as only the last round's was. That costs a few more commands, and a copy of the bitmap, in each round.

**Test.** `OwnersActsIT.aGuestOutlivesAPivotInARound`.
