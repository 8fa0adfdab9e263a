# A second `return` left out a VM whose host the files had dropped

Found by `bench/faults`: seed 21517, once the audit held a second `return` to the manual.

**How it showed.** A `return` was cancelled. Files that lacked a VM's original host turned the halls again. The next `return` did not ask for that VM.

**Cause.** Only its home's hall showed that it had left, and that home was kept only if those files listed it.

**Fix.** The VM's state says that it is still owed its way back.

**Test.** `WayBackTest.aSecondReturnFinishesOneThatWasGivenUp`.

**Cost.** A field in format 3.
