# A new VM was given the index of a deleted VM's disk

**Found by** a model-run test of streams. Status told how much of the new guest's memory was on the deleted disk.

**Cause.** Agents and the leader knew an index by its VM's name alone.

**Fix.** An index notes its guest's UUID. Each sample, attempt, seed and order first deletes one that has another. An
index of the last release names no guest, and goes to the first that uses it.

**Test.** `IndexTest.aNewVmIsNotGivenTheIndexOfAnEarlierOneOfItsName` and
`theDiskOfANewVmIsReadThoughOneOfItsNameWasIndexed`.

**Cost.** One question to the hypervisor before an index is loaded. Two bare guests with no UUID are still one VM.
