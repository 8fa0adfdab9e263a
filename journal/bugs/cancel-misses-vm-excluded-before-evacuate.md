# `cancel` missed a VM that was excluded before `evacuate`

Found by a model-run test of requests and later files. `exclude --undo` then moved it.

**Cause.** `evacuate` and `return` gave an excluded VM no request. `exclude --undo` guessed one from the named VM's
host. So there was nothing to cancel.

**Fix.** An excluded VM gets its request like any other, and the exclusion only holds it back.

**Test.** `StandingRequestsTest.aCancelHoldsForAVmThatWasExcludedBeforeItWasAskedFor`.

**Cost.** It is a rule of log format 3.
