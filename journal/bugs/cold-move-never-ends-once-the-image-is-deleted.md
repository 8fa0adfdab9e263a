# A shut-off server whose image was deleted stayed in `RESIZE` for good

**Found by** a model-run test of shut-off servers under Nova. A live move had flattened the server's disk, and its image was then deleted from Glance. The next move committed and never ended.

**Cause.** After the commit, Nova's `finish_migration` fetched the image into its cache, though no disk rested on it.

**Fix.** [The driver fetches nothing after the commit](cold-migration-needs-glance-after-its-commit.md). An owner's own resize of a flattened server made the same fetch, and no host need have the image
any more. So the driver now skips that fetch for every flattened qcow2 disk, and only grows the disk.
The driver also notes why a last step has failed, and the agent passes that on to `waves status`.

**Tests.** `checks/nova --local flattened-disk failing-last-step`, and `BookingProgressTest.aLastStepThatKeepsFailingIsShownWithItsReason`.
