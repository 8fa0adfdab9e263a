# A hall fitted though a guest that had left early kept its disk there

**Found by** a model-run check of recorded requests.

**How it showed.** `evacuate` said "Fits", and the night stayed "Not confirmed".

**Cause.** Only the hall's own guests take their disks along, and the plan looked at no others.

**Fix.** The plan lists such a guest as blocked, with `move --back` as the way on, so `evacuate` needs `--anyway`. Moving a disk under a
guest that stays would be a new kind of move.

**Test.** `OpenFilesTest.aHallDoesNotFit…`, which also follows the advice to a safe hall.
