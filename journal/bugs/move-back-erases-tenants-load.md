# Moves back made tenants read as absent

**Found by** a model-run test of the links. With a switch that counts only totals, moves back took 6.9 Gbps where
tenants left 4.

**Cause.** Bytes of both directions were subtracted from a counter of the way out.

**Fix.** `LinkAccount` counts the way out apart, and only that is held against the counters.

**Test.** `RoomNightsTest.movesBackAreNotTakenOffTheTotalOfTheWayOut`.

**Cost.** None. Tenants on the way back are still not measured, so moves back keep to the room of the way out.
