# Storage that failed slowly cost a guest its disk, and nothing mended it

**Found by** a model-run test in which each call to the storage failed after 12 s.

**Cause.** The agent's probe outlasted its monitor's patience, so the copy broke in the outage. The repair ran only with a
resume, and a live agent gives none to a guest that it never stopped.

**Fix.** Both drivers mend the disks when they settle an attempt too. Until they can, the attempt stays open, and status says why.

**Test.** `QemuHazardsIT.aDiskThatWasDroppedUnderAGuestThatStoppedByItselfIsMendedAtTheSettling`.

**Cost.** By a reading of QEMU, a probe that the page cache answers misleads in the same way; that was not tried. Such a disk
is still dropped first, and so pays [the repair's cost](source-loses-disk-while-storage-is-away.md).
