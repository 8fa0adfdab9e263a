# A shut-off guest never moved if its RBD image ended within a sector

**Found by** a model-run test of Ceph.

**Seen.** The guest was blocked for good, with "its disk was resized during its copy".

**Cause.** The agent compared Ceph's exact length with that of `qemu-nbd`, which rounds up to 512 bytes. For a running guest, the same comparison made it ask QEMU for the image's map, and not Ceph.

**Fix.** Both round as QEMU does, which is the size that the guest sees.

**Cost.** The copy is up to 511 bytes of zeros longer.

**Test.** `RbdMovesIT.aShutOffGuestsImageThatEndsWithinASectorMoves`.
