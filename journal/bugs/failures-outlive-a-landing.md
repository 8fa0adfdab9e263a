# A VM's failures outlived its landing

**Found by** a model-run test of the libvirt driver, which moved one guest to and fro under faults. It backed off for ever longer.

**Cause.** The queue hands a VM's record on from plan to plan by its name. Only a plan without that VM dropped it, and none was
made if the VM was asked back soon.

**Fix.** The record is cleared when the last VM of its unit is committed.

**Test.** `StoppedGuestsTest.theFailuresOfAMoveThatHasLandedDoNotDelayTheWayBack`.

**Cost.** None.
