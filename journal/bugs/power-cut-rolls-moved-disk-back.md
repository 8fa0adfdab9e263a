# A guest that had run at its destination was put back on its old disks

**Found by** a model-run test of disks. The destination was cut off before it reported the resume, and both hosts then
lost power. Status said to start the guest at its source, whose disks lacked 2,000 synced writes.

**Cause.** The leader reverted a commit of which both copies were lost. That is harmless only on shared storage.

**Fix.** Such a move of disks ends at its destination, with the VM lost there (`Revert.at_destination`). If the
destination is only declared off, the VM stays in doubt. After a restore, the same mistake deleted the newer disks
outright: that case now waits for the operator, and the copies are set aside.

**Test.** `SeedingTest.aGuestThatIsLostAfterItsResumeStaysWithItsNewestDisks`,
`RestoreTest.onlyTheOperatorGivesUpDisksOnWhichTheLostLogMayHaveRunTheGuest` and
`DiskIdentityIT.copiesOnWhichAForgottenCommitMayHaveRunTheGuestAreSetAside`.

**Cost.** A new field in the log. Two cases that ended by themselves now need a boot or a `resolve`.
