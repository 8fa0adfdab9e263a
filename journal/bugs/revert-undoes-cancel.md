# A revert undid a cancel

Found by a model-run test of requests and later files. `cancel --all` passed over a guest in doubt. After `resolve` it
was moved again.

**Cause.** A cancel cleared only unmet requests, and a committed VM's was met until the revert.

**Fix.** A cancel marks every VM that it names. After each entry, a marked VM that has a move ahead is cancelled, unless
its group is crossing. A later request removes the mark. For the same reason a group is not excluded while a revert
could split it.

**Test.** `StandingRequestsTest.aCancelHoldsForAGuestThatIsThenReverted`,
`StandingRequestsTest.aCancelHoldsForAGuestThatHasMovedAndIsStartedInTheHallAgain`,
`StandingRequestsTest.aGroupIsNotExcludedWhileARevertMaySplitIt`.

**Cost.** A field in `VmState`. It is a rule of log format 3.
