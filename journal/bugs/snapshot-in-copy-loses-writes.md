# A snapshot in mid-move sent a bare QEMU's guest back to its old image

**Found by** a model-run test with a Linux guest. After `blockdev-snapshot-sync` in the copy, the move committed, and the guest
ran on the backing file. Its writes since the snapshot were gone.

**Cause.** The destination opens the images when it starts, and nothing compared them with the source's later.

**Fix.** The source notes each disk's chain of images as soon as it hears of the attempt (`DiskUse`). It compares them before
the copy and before the stop, and fails the attempt on any change.

**Test.** `QemuHazardsIT.aGuestThatGetsASnapshotInItsMoveIsNotStopped`, and its neighbours for a mirror's pivot and a change of medium.

**Cost.** That attempt, and two monitor commands before each stop. QEMU has no lock or event for such a change, so one that is
made in the pause itself is not seen. Nor is a start program that is out of date.
