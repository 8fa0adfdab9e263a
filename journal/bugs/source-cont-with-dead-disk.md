# A repeated `cont` ran the guest at its source with a dead disk

**Found by** a model-run test of the QEMU driver. A switchover was aborted while the source's storage was away.

**Cause.** As in [second-cont-runs-guest-with-dead-disk](second-cont-runs-guest-with-dead-disk.md). Here the first
`cont` already costs the only copy its disk. So does a broken final copy, after which QEMU takes its disks back unasked.

**Fix.** `Disks` opens each inactive qcow2 image a second time, read-only, and the resume is refused until that works. A
final copy that is given up is drained to its end if the guest has such a disk. What is left is storage that fails
between the probe and the `cont`, or is away when the agent dies in a final copy. The agent then
[opens the image again](source-loses-disk-while-storage-is-away.md), and the drop itself cannot be prevented.

**Test.** `QemuHazardsIT.aSourceWaitsForItsStorageBeforeItTakesItsDiskBack` and
`aFinalCopyThatIsGivenUpWhileTheStorageIsAwayCostsNoDisk`. `aFinalCopyThatLosesAllOfItsAgentWhileTheStorageIsAwayDropsNoDisk` is expected to fail.

**Cost.** An aborted switchover of a guest with qcow2 disks is longer by the probe and the local drain. The guest waits
for as long as its storage is away.
