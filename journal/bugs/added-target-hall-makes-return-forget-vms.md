# Adding a target hall made `return` forget the VMs that had left

Found by a model-run test of the core. The return ended as done, without the first rack's guest.

**Cause.** Files with other halls reset every journey, with its home, even if the same hall was still being emptied.

**Fix.** A VM then keeps its home, as one does that an interrupted return has yet to fetch. A target that is replaced was [a further bug](changed-target-hall-makes-return-leave-vms.md).

**Test.** `RankedRequestsTest.aReturnFetchesWhatLeftBeforeFilesAddedATargetHall`.

**Cost.** None.
