# A drain revived a cancelled move back, into a safe rack

**Found by** a model-run test of requests, on real processes.

**How it showed.** A staged group's move back was cancelled, and its old rack was called safe. A drain between two other halls then split the group, and all its members ended in that rack.

**Cause.** A cancel yielded to any split, though this one was not its request's. The landing in a third hall then made a fresh move back of it.

**Fix.** A cancel yields only to a split of the evacuation's. One that a drain made has a request of its own, which ends with it.

**Test.** `RankedRequestsTest.aDrainThatSplitsAGroupDoesNotReviveItsCancelledMoveBack`.

**Cost.** None is known.
