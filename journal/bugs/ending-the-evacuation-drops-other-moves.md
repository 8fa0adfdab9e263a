# Ending the evacuation dropped other moves

Found by a model-run test of suspected faults. `drain --end evacuation` made the row `moves-back` vanish.

**Cause.** It was carried out as a cancel of everything.

**Fix.** It cancels only the VMs of the evacuation's scopes, or of its return, and their groups.

**Test.** `MovesBackTest.itOutlastsTheEndOfTheEvacuationAsOtherMovesDo`.
