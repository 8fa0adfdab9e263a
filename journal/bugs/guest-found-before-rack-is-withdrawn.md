# Events told of a guest in a rack before they withdrew the rack

**Found by** the outside check's `event-racks`, which was then eased to allow it.

**Cause.** A rack's safety was reviewed at the end of an entry, after its `FOUND` or `LISTED`.

**Fix.** It is reviewed before either names a safe rack. The item allows no such event again.

**Test.** `EventFollower` refuses one, in every seed of `SimulationTest`.

**Cost.** It is a rule of log format 3.
