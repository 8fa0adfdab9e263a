# A brief snapshot in a seed gave a guest its base image's bytes

**Found by** a model-run test of images, before any release had it. A snapshot was taken and committed within a first
pass. The guest landed, and 4 to 8 MiB of its disk read as the base image.

**Cause.** The fix for [copy-on-read disks](seed-of-a-copy-on-read-disk-fills-its-source.md) read every block whose
allocation depth was not 1 from the backing image. QEMU moves an export to a snapshot's overlay, where the image's own
blocks have depth 2. After the commit nothing shows that there was a snapshot.

**Fix.** That fix is undone. All is read through one export, which always gives what the guest would read, whether a
snapshot stays or goes. Looking for a snapshot more often would only have narrowed the window.

**Test.** `SeedHazardsIT.aBriefSnapshotInTheFirstPassDoesNotBringOutTheBackingImage`.

**Cost.** The milder bug needed another fix.
