# An outage can hide a surge behind cached counters (open)

**Found by** a model-run review of the journal. If a link is down for most of one refresh period, and up at both its
ends, the mean of that period is thin and the speed never shows why. A surge that began in it is seen one period late.

**What is done.** The higher of two readings counts, and a rise is doubled. So an outage alone frees no room, and
neither does one that hides under half of a surge.

**Why the rest is not fixed.** Those counters read the same as steady tenants on a sound link. Only migration's own
stalls show the outage, and only if it was sending. They are also what a dead host looks like. Scaling tenants by the
share of a span in which lanes were answered would shut a link for two periods after each such fault. It was not built.

**Test**, expected to fail: `RoomsTest.aSurgeIsSeenThoughAnOutageThinsItsFirstReading`.
