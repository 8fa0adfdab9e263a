# A rack was safe while a drain was moving a disk onto its store

**Found by** a model-run test of requests, on real processes.

**How it showed.** A rack that a return had emptied was called safe, though a seed for its store was under way. Ten seconds later a guest ran on that disk.

**Cause.** A store was closed only if an `evacuate` had named its rack, and no verdict counted disks that were bound for an open one.

**Fix.** `DiskRules.filled` has each open store to which a request may send disks, now or at a later turn of a rolling drain. Its racks are reserved. Files that would
add a store of an empty rack to these leave it closed until `cordon --undo`.

**Test.** `ServedDisksTest.aRackIsReservedWhileADrainMaySendDisksToItsStore`, and `DrainReachTest.noFilesOpenTheStoreOfAnEmptyRackToADrain`.

**Cost.** The rack is reserved for as long as the drain is open, even if no disk is left to move.

**Elsewhere.** A store also stays closed after `drain --end` while that drain's program still works in its rack (`DrainReachTest.aStoreStaysDownWhileAProgramWorksInItsRack`).
