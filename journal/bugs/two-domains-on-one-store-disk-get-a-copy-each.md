# Two domains with one disk arrived with a copy each

**Fixed. Found by** a model-run test of shut-off guests. The case of hard links was known from a reading of the code.

**How it showed.** Both guests moved off their store, and silently stopped seeing each other's writes.

**Cause.** Only shut-off domains of one host were compared, by path, and any shared storage was excused, though a store that is being emptied is copied too.

**Fix.** The leader compares all hosts' disks by path, by name within the store, and by inode. A disk with two writers has an obstacle, which counts whenever a move would copy it. The source checks again as each stream opens. See [Who needs an image](../who-needs-an-image.md).

**Cost.** A running guest whose disk another domain writes used to move, and is now refused until one of the two lets go. `GuestDisk` has a new field.

**Tests.** `SharedDisksTest`, and `BelongingsIT.anImageThatAnotherGuestWritesByAHardLinkIsNotCopied`.
