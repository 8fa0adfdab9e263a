# After a `resolve`, a destination that came back set aside a shut-off guest's only disk

**Found by** a model-run test under system libvirt.

**How it showed.** A destination lost power as it resumed a guest. After `resolve`, the guest was booted by hand from the disk in its new store, wrote, and was shut off. The destination booted and renamed that disk, and `disks --delete-all` deleted it.

**Cause.** Where its own guest may have run, a destination took every late write for that guest's.

**Fix.** It cannot know whose they are, so it leaves the file under its name.

**Test.** `DiskIdentityIT.aDestinationLeavesTheCopiesThatSomebodyHasWrittenSince`, with `mayHaveRun`.

**Cost.** A guest that wrote for over 5 s at its destination, was lost unconfirmed, and went back to its source leaves a file there. Its next move to that store is refused, with the file's name, until somebody removes it.
