# A VM past its window kept its room at the destination

**Found by** a model-run test of the planner. Another VM was blocked for want of room, beside an empty host.

**Cause.** Windows were judged after placement.

**Fix.** A hopeless window is found with each prediction, so its VM chooses last. If the rehearsal finds others late
while a VM has no host, all are placed once more.

**Test.** `HostChoiceTest.aVmPastItsWindowLeavesItsRoomToAnother` and `soDoesOneThatOthersMakeLate`.

**Cost.** A second placement, in a full hall with missed windows.
