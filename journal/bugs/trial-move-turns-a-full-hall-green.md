# A trial move and its move back turned a full hall green

Found by a model-run test of the manual. With two target halls, the runbook's first step ended in "Done" with no caveat.

**Cause.** Status guessed at a `return` from there being only requests into the hall.

**Fix.** Such a return marks its VMs in the log, as one from a single hall does, and status reads the mark.

**Test.** `ReturnFromHallsTest.aTrialMoveAndItsMoveBackAreNoReturn`.
