# A guest that a drain brought in before a scheduled night was left behind

Found by a model-run test of the core. The drain was still copying when the whole hall's night was scheduled. The night ended as done, with that guest in the hall.

**Cause.** A drain's switchover into the hall always ended the night's request, as if the drain had come later.

**Fix.** While the hall is open ahead of its night, such an arrival is taken in like a guest that is booted there.

**Test.** `DrainReachTest.aGuestThatADrainBringsInUntilThenLeavesWithTheNight`.

**Cost.** None. It left [a fault in the plan](scheduled-night-fits-without-the-guests-drained-into-its-hall.md).
