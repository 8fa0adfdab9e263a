# A plan counted a stale seed as fresh

**Found by** a model-run test of the operator's tools.

**How it showed.** A paused seed had fallen 3.1 GiB behind. The night fitted with 2 s, took about 20 times that, and missed its deadline.

**Cause.** `WhatIf` had only the log's word that the VM was seeded. No earlier fix is known to have brought it in.

**Fix.** It gets [the leader's figures](fits-leaves-out-what-the-cluster-knows.md) of what each seed lacks.

**Test.** `SeedsFollowThePlanTest.aPlanCountsWhatASeedHasFallenBehind`.

**Cost.** None is known.
