# A stuck exporter read as an idle link

**Found by** a model-run test of the links. Once its values stood still, migration took 6.9 Gbps where tenants left 1.5,
with no warning.

**Cause.** Counters that count migration apart were never held against the agents' counts. Totals were, but only past a
fifth of the link, by when the room had risen.

**Fix.** `OtherTraffic` notes what it knew when the counters stopped. If the agents then send 0.5% of a link's second
that the counters lack, it goes back to that, and the link gets half that room until they move again. The check for a
fifth of the link now covers both kinds of counters.

**Test.** `RoomsTest.countersThatGetStuckGiveHalfTheRoomThatTheyLastShowed`.

**Cost.** None. Counters that get stuck while nothing migrates cannot be told from an idle link's, so the next move has
the whole budget for under a second.
