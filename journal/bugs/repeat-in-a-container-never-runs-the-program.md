# In a container, a rolling drain never ran its program again

**Found by** a model-run test of the operator's tools. `drain --when-empty` was process 1, and its program failed with 255. Each repeat then waited for a program that "may still work there".

**Cause.** A run that may have been cut short leaves its process group on record, here 1. In the next container, the command's own child had that group and that parent, and passed for a survivor.

**Fix.** A group's number counts only if process 1 is older than the run. The locks and the run's mark in the environment count as before. It costs nothing.

**Test.** `LocalRunTest.aProcessGroupOfAnEarlierContainerIsNotThisOnes`.
