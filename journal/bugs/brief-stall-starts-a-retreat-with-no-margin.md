# A brief stall starts a retreat that has no time to spare

**Fixed. Found by** a model-run reading of `SplitGuard`, and then shown in the simulator only.

**How it showed.** A lost member was copying again, with time in hand. Its host stalled for 4 s, and the group turned back on a longer
way that only just fitted its window. One more such stall left it split until the operator gave another window.

**Cause.** A stall of 2 s turned the group if the way back fitted at all.

**Fix.** A way back that is the longer one must fit with a fifth and 2 s to spare.

**Test.** `WindowsTest.aBriefStallSendsNoGroupALongerWayBackThatHasNoTimeToSpare`.

**Cost.** If a host fails for good within that narrow span, the group no longer tries the way back, and stays split while that host is down
or its window is shut.
