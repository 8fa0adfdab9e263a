# A drain of two minutes kept a night eight hours later from fitting

**Found by** a model-run test of the fixes to "Fits".

**How it showed.** A night of 5 s was said to take 2m02s of its 60 s.

**Cause.** All of the drain's work was planned from the night's start, though a drain does not wait for that. [The fix for open drains](plan-ignores-open-drains.md) brought it in.

**Fix.** A drain that will be over before the start [takes only room](fits-leaves-out-what-the-cluster-knows.md).

**Test.** `TrueFitTest.aNightIsPlannedInTheRoomAndTheRateThatAnUrgentDrainLeaves`, with a later start.

**Cost.** It rests on a forecast, so a drain that runs on past the start takes time that the plan did not count.
