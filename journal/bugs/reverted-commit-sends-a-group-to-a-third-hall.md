# A reverted commit later sent a group to a third hall

**Found by** `bench/faults --mixed`, seed 8500537. A staged group ran in three halls at once.

**Cause.** It had been found in two halls. A drain committed one member to a third, which gave the split that direction, and the commit was reverted.
The direction stayed. When the evacuation then moved a member, the group counted as crossing for the drain, and all of it was sent to the third hall.

**Fix.** A split that no move has a part in loses its direction once no member is in that hall. Format 4 replays as before.

**Test.** `RevertedCrossingTest`.

**Cost.** None is known.
