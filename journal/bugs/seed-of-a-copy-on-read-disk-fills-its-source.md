# The seed of a copy-on-read disk fills its source

**Found by** a model-run test of guests and their disks. A neighbour was stopped for lack of space.

**Cause.** With `-drive`, copy-on-read is a flag of the image's own node, so reading beneath the filters does not avoid
it.

**Fix.** No query shows the flag, so the first pass reads one sector that only the backing image has, and looks whether the top image now has it.
If so, it latches the disk, and reads all such blocks at the backing image's own node (`OverlayReader`). Every other disk is read as before.

| option | outcome |
| --- | --- |
| refuse by the command line | It missed `drive_add`, and kept a guest from moving that can. |
| read every `-drive`'s backing image apart | It [lost data under a snapshot](brief-snapshot-in-a-seed-reverts-the-disk-to-its-base.md), and was undone. |
| the same under a latch | No owner of an overlay could take a snapshot in a first pass. |
| **try a sector, and latch only then** | Built. |

**Test.** `SeedHazardsIT.aDriveThatCopiesOnReadIsNotFilledWithItsBackingImage`, and the test after it. `aDriveThatCopiesOnReadTakesASnapshotInItsFirstPass` is expected to fail.

**Cost.** Such a drive grows by a cluster for each stream, and QEMU refuses to snapshot, commit or mirror it during the first pass.
