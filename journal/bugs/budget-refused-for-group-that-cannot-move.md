# A budget was refused for a group that could not move anyway

**Found by** a model-run test of the links. `budget LINK 0` exited with 2 for a group in both halls that had a cold
member, or that nobody had asked to move.

**Cause.** `SplitWays` gave such a group a finite time with room and an infinite one without, so the budget was blamed.

**Fix.** A way on which nothing moves takes no time, and one with a cold member takes for ever, whatever the room.

**Test.** `StagedGroupsTest.aGroupThatNoBudgetCouldMakeWholeDoesNotHoldOneUp`.

**Cost.** None.
