# The seed of a copy-on-read disk fills its source

**Found by** a model-run test of guests and their disks. A neighbour was stopped for lack of space.

**Cause.** With `-drive`, copy-on-read is a flag of the image's own node, so reading beneath the filters does not avoid
it.

**Open.** No query shows the flag. A refusal by the command line missed `drive_add`, and kept a guest from moving that
can. Reading what the top image lacks from the backing image's node worked, but
[lost data under a snapshot](brief-snapshot-in-a-seed-reverts-the-disk-to-its-base.md), and was undone. Until it is fixed,
leave room at the source for the backing image's data.

**Test.** `SeedHazardsIT.aDriveThatCopiesOnReadIsNotFilledWithItsBackingImage`, which is expected to fail.
