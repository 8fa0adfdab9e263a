# An arrived guest vanished when its sockets were deleted

**Found by** a model-run test of the QEMU driver. Its rack was then called safe.

**Cause.** Guests were listed by their socket files, and the scan of processes took an arrived guest for one that was
still starting.

**Fix.** Every guest that the agent knows is asked, and each answer accounts for exactly one process, by the id of a
thread. Any other process is listed as out of reach. A question about one VM finds such a process too.

**Test.** `QemuOwnershipIT.anArrivedGuestWhoseSocketsWereDeletedIsStillThere` and `aSecondQemuOfOneNameIsListedToo`.

**Cost.** None.
