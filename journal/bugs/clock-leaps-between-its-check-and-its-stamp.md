# Windows counted from a clock that leapt after it had been checked

**Found by** `bench/faults`, night 5006455 of de4e641b. A VM switched over outside its window, which had been set 36 s late.

**Cause.** Before it stamps an `evacuate`, the leader asks up to seven hosts for the time, and waits up to a second for a silent one.
Two hosts had agreed when the leader's clock leapt. It then stamped the command by the new time, on the strength of the old answers.

**Fix.** `WallClockCheck` drops its answers and asks again if its own clock has moved by over 2 s since it asked.

**Test.** `WrongClockTest.aClockThatLeapsWhileOneHostHasYetToAnswerIsCheckedAgain`.

**Cost.** A leader that stands still for 2 s in a check takes up to a second longer to answer.
