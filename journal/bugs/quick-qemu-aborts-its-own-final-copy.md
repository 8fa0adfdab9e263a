# A QEMU that finished quickly had its final copy taken for broken

**Found by** `LibvirtDriverIT`, in 3 runs of 11. A sound move failed at its end with "QEMU ended the migration". The
fault came with the holding back of the last byte, and was never released.

**Cause.** `SourceSocket.release` told QEMU to finish before it noted the release, so the reader could meet the stream's
end first. A reader that had looked just before the release could also end without the held byte.

**Fix.** The release is noted first, and a reader that it overtook reads again.

**Test.** `SourceSocketTest.aQemuThatHangsUpAtOnceOnItsReleaseHasSentAllAndIsKnownToBeReleased`.

**Cost.** None.
