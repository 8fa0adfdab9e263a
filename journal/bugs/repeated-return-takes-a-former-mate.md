# A repeated return took a VM that had never left

**Found by** simulated trials that mix returns with changing files.

**How it showed.** A VM of the target hall was to return only with its group. Files took it out of that, and all was cancelled. A second `return` moved it all the same.

**Cause.** A repeat asked again for every VM that the first had marked.

**Fix.** It drops a cancelled VM that has no host to return to, and no mate that has one.

**Test.** `RankedRequestsTest.aRepeatedReturnLeavesAVmThatWasOnlyToGoWithItsFormerGroup`.

**Cost.** A repeated `return` goes over its VMs twice more. That was not measured.
