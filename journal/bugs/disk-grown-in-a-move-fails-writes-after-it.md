# A disk that grew in a move failed writes after it

**Found by** a model-run test of owners' acts on guests whose disks move.

**Seen.** After the landing, each write beyond a shared SCSI disk's old size failed.

**Cause.** The destination's device keeps the size that it found at its start, and no check for changes looked at sizes.

**Fix.** A bare guest's `Hardware` holds its disks' sizes. Under libvirt they are compared once the job keeps a resize out. A change fails the attempt.

**Test.** `QemuHazardsIT.aGuestWhoseDiskGrowsInItsCopyIsNotStopped` and `LibvirtDriverIT.aGuestWhoseDiskGrowsWhileItsDestinationStartsIsNotSent`.
