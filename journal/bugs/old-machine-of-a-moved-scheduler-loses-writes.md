# A scheduler that went back to its old machine erased acknowledged commands

**Found by** a model-run test of the log. An id moved to a new machine and back. The old disk still fitted the old
machine's mark, so it voted at once, and ten commands were cut from the only log that had them.

**Cause.** The mark proves that a disk holds what was promised on that machine. Nobody remembered that the id had made
promises elsewhere.

**Fix.** Every start on an unproved disk takes a higher generation. A report counts for the restart rule only once its
sender has stored that generation, so every majority with the old disk in it has a member that turns it away. The old
disk then starts over as an unproved one, even if its process never stopped. [The design](../disk-identity.md).

**Test.** `IdentityIT.aMachineWhoseIdHasMovedOnWaitsThoughItsMarkFitsItsDisk`;
`DiskIdentityTest.oneWhoKnowsOfANewDiskBacksNoCandidateThatMightCountTheOld`.

**Cost.** Each repair writes one small file on each scheduler, and can begin up to a second later. A repair that was
vouched for is known only to those who answered.
