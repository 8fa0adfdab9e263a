# The seed of a copy-on-read disk filled its source

**Found by** a model-run test of guests and their disks. A neighbour was stopped for lack of space.

**Cause.** With `-drive`, copy-on-read is a flag of the image's own node, so reading beneath the filters does not avoid
it.

**Fix.** No query shows the flag, so the first pass over any `-drive` reads what the top image lacks from the backing
image's node. A refusal by the command line was tried first. It missed `drive_add`, and kept a guest from moving that
can.

**Test.** `SeedHazardsIT.aDriveThatCopiesOnReadIsNotFilledWithItsBackingImage`.

**Cost.** A second export, and two requests for status for each 2 MiB.
