# A drain that shared nothing with the night kept it from fitting

**Found by** a model-run test of the fixes to "Fits".

**How it showed.** A night of 19 s was said to take as long as the 2,000 GiB disk of a drain between two other halls.

**Cause.** One plan held both, so its doubt and figures were the drain's. Each seed also waited for all seeds on any link. [The fix for open drains](plan-ignores-open-drains.md) brought it in.

**Fix.** `BesideDrains` takes the figures from [a plan of the night alone](fits-leaves-out-what-the-cluster-knows.md), and only the blocked VMs and the delay from one with the drains that meet it.

**Test.** `TrueFitTest.aLongDrainOnALinkOfItsOwnAddsLittleToTheNightsTimeOrDoubt`.

**Cost.** A second plan where a drain meets the night. Its time was not measured.
