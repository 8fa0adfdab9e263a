# A drain counted windows from a wrong clock

Found by a model-run test of the core. With the leader 120 s behind, a guest was stopped 37 s before its window.

**Cause.** Only `evacuate` and `schedule` had the leader's clock checked.

**Fix.** So has `drain`, if any window is in seconds.

**Test.** `WrongClockTest.norDoADrainsWindows`.
