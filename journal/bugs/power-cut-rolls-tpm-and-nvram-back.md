# A guest that had run at its destination was put back on its old TPM state and NVRAM

**Found by** a model-run test under system libvirt. The guest's disk was on shared storage. It ran for 8 s at a destination that was cut off, and both hosts then lost power.

**Cause.** [The rule for lost guests](power-cut-rolls-moved-disk-back.md) took a move with no disks to leave nothing behind.

**Fix.** An agent lists whether a guest has an NVRAM, a TPM's state or persistent memory that is not known to be shared. The attempt records that in the log,
and it counts as moving disks do (`LeaderAttempt.movesStoredData`). The QEMU driver says so of every guest that has such a part.

**Test.** `DoubtTest.aGuestThatIsLostAfterItsResumeStaysWithItsNewestNvram`.

**Cost.** A new field in the log. If such a guest's destination is only declared off, it waits for a `resolve`. An agent of an earlier release does not list this.
