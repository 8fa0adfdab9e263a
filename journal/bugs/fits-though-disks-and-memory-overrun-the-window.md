# A hall fitted though its forecast ended after every window

**Found by** a model-run test of plans and their nights, on real processes.

**How it showed.** Four VMs with local disks had a `not_after` of 100 s. The plan fitted at 103.7 s, and one VM missed its window and stayed.

**Cause.** `SeedForecast` added up a port's disks and memory only for VMs with no window. No earlier fix is known to have brought it in.

**Fix.** It does so [for all](fits-leaves-out-what-the-cluster-knows.md).

**Test.** `SeedsFollowThePlanTest.windowsMustHoldTheDisksAndTheMemoryThatShareAPort`.

**Cost.** None is known.
