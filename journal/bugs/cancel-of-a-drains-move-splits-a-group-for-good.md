# A cancel of a drain's move left a group split

**Found by** a model-run test of requests, on real processes.

**How it showed.** The night took a group across while one member was off. A later drain's move of the group was cancelled. When the member booted, it was cancelled too, and never followed.

**Cause.** A cancel marked the night's request of every member, whatever it called off.

**Fix.** If all that run have met that request, and only drains are moving them, a cancel leaves it alone. `cancel --all` still ends it.

**Test.** `RankedRequestsTest.andOneWhoseMoveForADrainWasCancelled`.

**Cost.** Such a cancel no longer calls off the night's request of a member that is off.
