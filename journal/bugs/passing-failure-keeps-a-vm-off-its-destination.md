# A passing failure kept a VM off its only destination for ten minutes

**Found by** `checks/nova --local stalled-rollback`, in which a guest that was cancelled and asked again stayed blocked.

**Cause.** The leader bars a host on which a seed fails, and lifts that when it next sees that seed sound. A cancel ended the seed first, so the bar stayed.
The failure itself was not logged. It was most likely the agent's trial of the copy's place, in the seconds for which Nova's new folder is closed to it or holds Nova's empty image.
That did show in `slow-image`, where the VM was blocked with "Permission denied" during a download.

**Fix.** A VM's bars end with its request. The driver opens the folder before any download. The empty image still stands until the preparation ends.

**Tests.** `SeedingTest.aFailureIsNotHeldAgainstAHostOnceItsMoveIsCalledOff`. `slow-image` now reads the VM's reason too.
