# A return from a third hall was outside its evacuation

**Found by** a model-run test of requests, on real processes.

**How it showed.** A VM that a drain had taken on to a third hall came back through `drain --pause evacuation` and `--end evacuation`. If it was blocked, the return still fitted and was called done.

**Cause.** The first fix for such VMs made moves back of their requests, which no reader of the evacuation counts.

**Fix.** They stay assigned to the return, with a mark that keeps the request from resting in that hall. A group that such a move splits gets a record of its two halls, as in a drain.

**Test.** `RankedRequestsTest.aReturnFromAThirdHallIsPartOfItsEvacuation`, and `aGroupThatItHasSplitGoesOnThroughItsEnd`.

**What the fix broke.** A model-run test of it found that a `move` of such a VM, or an `evacuate` of some other host, left its request resting for good. The first is refused, and the second
makes a move back of it (`neitherAMoveNorAnotherHostsEvacuationStrandsAVmThatAReturnFetches`). And a staged group's later members moved as if for a drain, so the return's report lacked them.
They keep the return's goal while the group goes that way.
A mate that turned up in the further hall after the `return` was left out of its group's commit, and now gets the mark too (`aReturnFetchesAMateThatFilesAddInAFurtherHall`).
And the rewrite had dropped the line by which a return opens the hosts that its night kept empty.

**Cost.** One field in format 5, `from_any_hall`, and the faults above.
