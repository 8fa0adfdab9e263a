# Renaming a rack ended its rolling drain as a success

Found by a model-run test of drains. Two of three hosts were never patched, and the command exited with 0.

**Cause.** New files replaced the waiting hosts by those of the rack's old name.

**Fix.** A drain keeps its waiting hosts, and counts one that files drop as not emptied.

**Test.** `DrainReachTest.aRollingDrainKeepsItsHostsThroughARenameAndDoesNotCountADroppedOneAsDone`.
