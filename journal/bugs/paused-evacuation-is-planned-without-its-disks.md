# A paused evacuation was planned without its disks

**Found by** a model-run test of the operator's tools. Under `drain --pause evacuation`, 500 GiB of disks "fitted" in 3 s, and a prepared hall was refused for room.

**Cause.** Under that pause no VM has a goal, so the ledger's backlog has no disks, and counts each seed as another VM's. `WhatIf` added only the goals.

**Fix.** It lifts the pause in its copy of the ledger.

**Test.** `SeedsFollowThePlanTest.aPausedEvacuationIsPlannedWithItsDisksAndSeeds`.

**Cost.** None.
