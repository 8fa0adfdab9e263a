# The night's plan ignored open drains

**Found by** a model-run test of the operator's tools.

**How it showed.** A night fitted in room that an urgent drain was filling, and its VM was blocked. Another fitted on a link that a drain was using, and ended late.

**Cause.** `WhatIf` kept only the evacuation's goals. No earlier fix is known to have brought it in.

**Fix.** [Drains are planned too](fits-leaves-out-what-the-cluster-knows.md).

**Test.** `TrueFitTest.aNightIsPlannedInTheRoomAndTheRateThatAnUrgentDrainLeaves`.

**Cost.** A second plan where a drain meets the night, in which a drain's copy under way counts in full. The fix at first refused nights beside [an unrelated drain](unrelated-drain-makes-a-night-not-fit.md) or [one that would be long over](open-drain-refuses-a-night-that-starts-hours-later.md), and missed [a parked one](night-fits-in-room-that-a-parked-drain-holds.md).
