# `return` ran at half the rate, and blamed sound counters

**Found by** a model-run test of the core. With the lab's own counters, 24 GiB took 58 s back against 34 s out.

**Cause.** `return` swaps the halls, so its bytes were held against counters that still cover the way out. Since counters
that miss migration's bytes are no longer believed, every link got half its room.

**Fix.** Throughout a return, the counters are taken to cover the way out, as for any move back.

**Test.** `LinkLimitsTest.aReturnIsNotHeldAgainstCountersOfTheWayOut`.

**Cost.** None. [Nothing measures tenants on the way back](unmeasured-tenants-are-crowded.md). A new `evacuate` with the
halls swapped needs counters of its own direction, and gets half the room without them.
