# A return from several halls erased the night's record

Found by a model-run test of the manual. The report of a late night said "Done" afterwards.

**Cause.** That return was a set of moves back within the same evacuation, and restarted its clock.

**Fix.** It closes the night and begins the next evacuation, by the same code as a return from one hall.

**Test.** `NextEvacuationTest.aReturnFromSeveralHallsHasItsOwnRecordAndDeadline`.

**A first try** refused an `evacuate` until that return was over, as with one hall. A pending trial move was then enough to refuse the next night,
so an `evacuate` now closes the return where it stands.
