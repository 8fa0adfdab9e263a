# A hall fitted by a seed whose host could no longer take its VM

**Found by** a model-run test of the operator's tools. The seed's host was drained, cordoned, off or had lost a label. The hall fitted, and the VM was blocked.

**Cause.** A plan pins a VM to its seed's host, and gave up only the seeds of VMs that it had blocked.

**Fix.** `WhatIf` first asks the ledger's own rule, as the night does, and then whether the host is failing or has refused the guest. It plans those VMs
with no seed. It also counts the time for which the night keeps a seed that is in its way, which it had left out.

**Tests.** `SeedsFollowThePlanTest.aHallDoesNotFitByASeedWhoseHostCanNoLongerTakeItsVm` and `aSeedLeavesAHostThatIsTooSlowForItsGuest`.

**Cost.** A plan that is made while a seed's host is briefly cordoned counts that seed as lost.
