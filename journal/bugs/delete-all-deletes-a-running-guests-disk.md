# `disks --delete-all` deleted the image on which a guest was running

**Found by** a model-run test of disks, in which the operator booted a lost guest from the path that `waves disks` gave.

**Cause.** An image counted as set aside for as long as it had its note.

**Fix.** An image is neither listed nor deleted while any process has it locked, as QEMU does, or once it has been
written. The second rule also covers a guest that has stopped since, or that runs on another host of a store. A deletion
also asks which files the host's guests name, and takes such an image off the shelf.

**Test.** `DiskIdentityIT.anImageThatIsOpenIsNotSetAside`, `anImageThatWasWrittenSinceIsNotSetAside` and
`anImageThatAShutOffGuestNamesIsKept`.

**Cost.** Whoever writes a set-aside image must delete it by hand. The notes of the last release have no time, so only
the other two rules guard their images.
