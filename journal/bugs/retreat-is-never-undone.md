# A group that had turned back never went on again

**Found by** a model-run test of moves. The member that had crossed grew too busy to return, the other fell idle, and
the group stayed split.

**Cause.** `SplitGuard` never judged a retreating group, and no log entry could end a retreat.

**Fix.** The guard judges both ways alike. A group that has turned is turned again once it has stalled for as long as
the other way would take, and a host there can take each member. That wait doubles with each turn, so two closed ways do
not make it swing. The entry `advance` ends a retreat.

**Test.** `PlanAndNightTest.aGroupWhoseWayBackClosesGoesOnOnceItCan`.

**Cost.** A new kind of entry in format 3. Each turn drops the copies under way.
