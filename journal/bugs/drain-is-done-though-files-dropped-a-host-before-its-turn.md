# A drain was done, though files had dropped a host before its turn

**Found by** a model-run test of the operator's tools. `--watch` exited with 0.

**Cause.** Dropped hosts counted as given up only once the drain had ended.

**Fix.** They count while it is open too.

**Test.** `EmptiedHostsTest.aDrainCanBeRepeatedThoughFilesDropAHostAndIsNoSuccessWithoutIt`. **Cost.** None.
