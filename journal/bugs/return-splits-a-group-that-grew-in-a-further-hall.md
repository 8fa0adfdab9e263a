# A return took a VM from a further hall without its new mate

**Found by** a model-run test of the ledger's fixes.

**How it showed.** Files gave the VM a mate after the `return` was scheduled. It crossed alone, and went back 17 s later since the mate could not move live. Status called it moved.

**Cause.** The newcomer lacked the return's mark, and so was left out of its group's commit. It came in with [the fix for returns from a further hall](return-from-a-further-hall-is-outside-its-evacuation.md).

**Fix.** A mate that turns up gets the mark too.

**Test.** `RankedRequestsTest.aReturnFetchesAMateThatFilesAddInAFurtherHall`.

**Cost.** None is known.
