# In a return, a new leader forgets the room of the way in

**Found by** a lab whose switch gave each direction its own tenants, in 2 of 2 runs.

**How it shows.** In a `return`, tenants take 8 of 10 Gbps on the way in, and 1 on the way out. Migration takes 1.4. The exporter
loses `waves_link_in_octets_total` alone, and migration halves to 0.7, as it should. The leader is killed. Its successor
sends 3.5 Gbps, where tenants leave 2. The manual says that missing counters give half the last room that any leader knew.
Status does warn that the way in has no counters. With both directions' counters lost, the successor keeps to 0.7.

**Cause.** The log kept one `CountedLoad` for each link, with no direction, and `Rooms.links` handed it
only to the way out. The way in started with nothing, so `TwoWayLink.way` borrowed the way out's live counters.
In a return that one load was the way in's, so a new leader also took it for the way out's.

**Fix.** The log keeps each direction's load, and the way in borrows only if no leader has counted it. Both loads are now handed
on while the dispatcher is being replaced, too: a point that was logged then had dropped them.

**Test.** `LinkLimitsTest.eachNewLeaderKeepsToHalfTheLastRoomOfTheWayIn`.
