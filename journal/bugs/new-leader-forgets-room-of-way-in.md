# In a return, a new leader forgets the room of the way in

**Open. Found by** a lab whose switch gave each direction its own tenants, in 2 of 2 runs.

**How it shows.** In a `return`, tenants take 8 of 10 Gbps on the way in, and 1 on the way out. Migration takes 1.4. The exporter
loses `waves_link_in_octets_total` alone, and migration halves to 0.7, as it should. The leader is killed. Its successor
sends 3.5 Gbps, where tenants leave 2. The manual says that missing counters give half the last room that any leader knew.
Status does warn that the way in has no counters. With both directions' counters lost, the successor keeps to 0.7.

**Cause,** as read from the code. The log keeps one `CountedLoad` for each link, with no direction, and `Rooms.links` hands it
only to the way out. The way in starts with nothing, so `TwoWayLink.way` borrows the way out's live counters.

**Fix.** None has been tried. The log should keep each direction's load, and the way in should borrow only if it was never counted.

**Test.** None.
