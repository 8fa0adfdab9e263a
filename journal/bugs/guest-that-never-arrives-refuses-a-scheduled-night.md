# A guest that could never arrive had a scheduled night refused

**Found by** a model-run test of [the fix that brought it in](scheduled-night-fits-without-the-guests-drained-into-its-hall.md). A drain into the hall was blocked on a guest that cannot move live, and `evacuate` exited with 3.

**Cause.** Every guest of such a drain was taken to arrive, so what blocked its first move blocked the night's plan.

**Fix.** `Arrivals` first plans their moves into the hall, and leaves out those that are blocked.

**Test.** `ArrivalsTest.guestsThatCannotMoveInDoNotCount`.

**Cost.** One more small plan. A guest whose block is lifted later is not in the night's plan, so plan again then.
