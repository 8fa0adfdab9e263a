# A late answer turned the grey page live, and it called an occupied rack safe

**Found by** a model-run test of the page. After a stall of 12 s the old answer arrived, and the page showed "Safe to
power off" for a rack that a guest had gone back to.

**Cause.** The page dated an answer by its arrival.

**Fix.** It dates it by its request, and judges its age before the browser paints. An old answer is still shown, in
grey, so a slow path shows something.

**Test.** `PageIT.anAnswerThatWasHeldUpCallsNoRackSafeAndDoesNotPutOffTheVms`.

**Cost.** The page is grey while answers take over about 2 s each, since the last is then 6 s old before the next comes.
