# A seed took a disk with a hidden flaw from its running guest

**Found by** a model-run test of guests and their disks. One bit was wrong in a qcow2 table that the guest never used.

**Cause.** The first pass read every table through the guest's writable node, which QEMU gives up at a bad entry.

**Fix.** The pass first reads the tables through a second, read-only node, up to 16 GiB ahead, and fails with the
remedy. That node has a file of its own, since QEMU can hang when it opens qcow2 on a node of an I/O thread. A QEMU that
cannot open its image again goes unchecked.

**Test.** `SeedHazardsIT.aFlawWhereTheGuestNeverLooksFailsTheSeedAndLeavesItsDisk`.

**Cost.** A first pass reads the tables twice, which are 128 KiB for each GiB.
