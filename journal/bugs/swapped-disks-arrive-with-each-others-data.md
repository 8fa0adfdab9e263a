# Two disks that changed places after seeding arrived with each other's data

**Found by** a model-run test of disks, on a bare QEMU whose devices were plugged in again the other way round.

**Cause.** Copies were paired with devices by position. The bitmaps that vouch for a checkpoint are on block nodes, and
had the same names on all.

**Fix.** The bitmap that marks a disk's last block is named after the disk's position and its image's path, and a
checkpoint holds only while each disk has its own. Every look checks that mark, the image and its snapshots, and the
last round always takes a look. So a resize or a snapshot just before the stop fails the attempt.

**Test.** `DiskIdentityIT.disksThatChangePlacesAfterTheirSeedKeepTheirOwnData`, and the two tests after it.

**Cost.** One `query-block` more in the pause. A seed of the last release has no such mark, so it is checked by hashes
once.
