# `--at-once` hid the store of a rack that was out whole

Found by a model-run test of suspected faults. `drain --rack R --at-once 2` called both hosts of R empty while its store served a
guest.

**Cause.** Any `--at-once` was taken for a rolling drain.

**Fix.** A drain notes the hosts that it can have out with their whole rack, and whether its limit holds any host back. Later
files only add to that.

**Test.** `DrainReachTest.aStoreGoesDownIfItsWholeRackIsOutAtOnce`.

**Cost.** To patch a small rack with a store, `--at-once` must be below its number of hosts.
