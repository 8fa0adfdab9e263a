# `disks --delete web` also deleted the set-aside image of db

**Found by** a model-run test of disks, after a wipe of the schedulers.

**Cause.** The log marked attempt numbers for deletion, and a new cluster gives those out again. Agents likewise knew a
seed by its number alone.

**Fix.** The log marks each image, with its VM, its path and the time of its last write, and the agent deletes only
that. Agents know a transfer by its VM and number.

**Test.** `SeedingTest.aDeletionSparesAnotherVmsImageOfTheSameNumber` and
`DiskIdentityIT.anOrderDeletesOnlyTheImageThatWasListed`.

**Cost.** A deletion that is still under way when the schedulers are upgraded must be asked for again.
