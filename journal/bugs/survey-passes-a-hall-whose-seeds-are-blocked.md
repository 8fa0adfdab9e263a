# `survey` passed a hall whose seed was blocked

**Found by** a model-run test of the operator's tools.

**How it showed.** The only destination's disk failed writes, as `waves disks` said. `survey` named no problem, the night fitted, and the VM was blocked all night.

**Cause.** Neither the plan nor `survey` read the seeds' failures. No earlier fix is known to have brought it in.

**Fix.** A seed that fails by its host is planned elsewhere, and any other that fails [blocks its VM](fits-leaves-out-what-the-cluster-knows.md). `survey` names both.

**Test.** `SeedsFollowThePlanTest.aHallWhoseSeedFailsFitsOnlyIfAnotherHostWouldDo`.

**Cost.** None is known.
