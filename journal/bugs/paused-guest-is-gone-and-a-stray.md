# After a restore, the runbook would have ended a guest's only copy

**Found by** a model-run test of restores.

**How it showed.** A guest had moved after the backup, and its owner had paused it. The restored cluster listed it as gone and as a stray, and the runbook said to end strays.

**Cause.** A stopped guest on another host than the log's may be a stale copy, so it is not taken in. Nothing said that it may as well be the only one.

**Fix.** Status says so, and the runbook ends a stray only if its guest runs elsewhere. Taking it in was not chosen: if it is stale and the real guest then boots, the running one becomes the stray.

**Test.** `RestoreTest.aPausedGuestWhoseWholeMoveWasLostIsSaidToBeItsOnlyCopy`.
