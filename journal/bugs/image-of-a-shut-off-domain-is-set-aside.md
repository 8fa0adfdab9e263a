# An image that another domain named was set aside

**Found by** a model-run reading of `Shelf`. A rescue VM that moved with another's disk attached left that VM unable to start, and `disks --delete` then deleted its image.

**Cause.** The source asked only whether the moving guest still needed the image.

**Fix.** It reads the host's other definitions first, and leaves an image that one of them names, by whichever path. It logs that. The moving guest's own
definition does not count, since that must not boot from the old image. To refuse the move instead would have kept a rack occupied for a definition that may be long dead.

A destination had the reverse: it gave a copy the name of another domain's missing disk. It now refuses that.

An image that is a link left its target behind, unlisted. A target in the same store is now set aside with it.

**Tests.** `DiskIdentityIT.anImageThatAnotherGuestNamesKeepsItsName`, and the two after it.

**Cost.** Each stream that opens at a libvirt host, and each departure with disks, reads that host's definitions once.
