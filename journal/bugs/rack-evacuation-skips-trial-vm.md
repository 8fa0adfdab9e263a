# A VM that was once moved back stayed in a rack that was to be empty

**Found by** a model-run test. After the runbook's trial and `evacuate --rack`, the trial's VM was restarted in that rack, and
stayed there as `MOVED` (2 of 2).

**Cause.** The move back left its hall as the VM's goal for good, so the VM did not count as unasked.

**Fix.** Requests are drains with rising ids. A VM that turns up joins the latest drain that empties its host, if that is
later than its own. A move back that is over shelters it only from the drain that it overruled by landing where it did.

**Test.** `TurningUpTest.aVmThatWasOnceMovedBackLeavesARackToEmptyInWhichItIsRestarted`.
