# Calling off a scheduled night let an open drain fill a safe rack

**Found by** two model-run tests, of the core and of the operator's tools; the second called it `ending-a-scheduled-night-refills-an-evacuated-rack`. A drain was open in the hall, the night was scheduled, and one rack had an `evacuate` of its own.
After `cancel --all` or `drain --end evacuation`, the drain moved guests into that rack.

**Cause.** [An earlier fix](finished-drain-lets-a-later-one-refill-an-evacuated-rack.md) let a rack's own scope close it while the hall is left open until the start. `Fleet.keepEmptied` still took no host to be closed then.

**Fix.** It keeps the empty hosts that are closed, by the predicate that closes them.

**Test.** `DrainReachTest.itsEndOpensNoHostThatWasEvacuatedMeanwhile`.

**Cost.** None.
