# A night fitted in room that a drain's parked copy held

**Found by** a model-run test of the fixes to "Fits".

**How it showed.** A drain was copying into the hall's last room when its link's budget was set to 0. The night fitted, and its VM was blocked for room past the deadline.

**Cause.** The plan left out drains whose paths were shut, though their attempts keep their destinations' memory. [The fix for open drains](plan-ignores-open-drains.md) had this gap. It was no regression.

**Fix.** Such a drain [counts for room, and not for time](fits-leaves-out-what-the-cluster-knows.md).

**Test.** `TrueFitTest.aNightIsPlannedInTheRoomAndTheRateThatAnUrgentDrainLeaves`, with a budget of 0.

**Cost.** A second plan where a drain meets the night. Its time was not measured.
