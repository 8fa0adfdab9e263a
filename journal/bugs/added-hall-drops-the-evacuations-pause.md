# Files with other halls dropped the evacuation's pause

Found by a model-run test of suspected faults. After `drain --pause evacuation`, an `evacuate` with one more target emptied the
hall at once.

**Cause.** Closing an evacuation cleared its pause, and its preparation too.

**Fix.** Only `drain --resume evacuation` lifts the pause. A preparation lasts while the hall to empty is the same.

**Test.** `NextEvacuationTest.aPauseAndAPreparationOutlastFilesThatAddAHall`.

**Cost.** A `return` after failed checks needs that resume too. Its answer says so.
