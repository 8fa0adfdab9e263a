# A destination sent replies with no lease

**Found by** a model-run review of the outside check, which excuses up to 2,524 bytes a link from a destination that
wakes from a freeze.

**Cause.** It answered whatever had waited in its kernel, however old. It also sent news of its progress on every
connection, leased or not.

**Fix.** A reply goes under the lease of the frame that it answers. It travels the other way and is no larger than what a
frame is charged, give or take two bytes in a lab, and both directions' leases come out of one budget. So a destination
now writes only within 0.4 s of a frame. After a freeze of over 0.5 s it resets the connections that went through it,
and does not answer them (`Freezes`).

**Tests.** `RepliesTest.aFrameThatWaitedThroughAFreezeIsNotAnswered` and `newsWaitsForASourceThatShowsItsLease`.

**Cost.** Such a freeze, or a leap of the clock, costs each lane 0.2 s and a handshake. A host that receives wakes ten
times a second to notice. One that expects no stream does not, so it may still answer a handshake that waited for up to
a second, after which the source gives up.
