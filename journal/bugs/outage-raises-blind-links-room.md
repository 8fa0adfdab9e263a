# A link that came back from an outage with a stuck count got four times its room

**Found by** a model-run test of the core. Tenants steadily took 8.8 of a trunk's 10 Gbps. After an outage of 5 s one port's
count stood still, and migration went from 0.7 to 3.0 Gbps, with no end.

**Cause.** The speed came back, but the others' load stayed as it was counted in the outage. So all the capacity that
returned was free before it was halved. A link whose only count stuck as it came back had the same fault.

**Fix.** `KnownShares` keeps the share that others last took at each speed. While counters lack a port, stand still or miss
migration's bytes, others have that share at least.

**Tests.** `RoomsTest.whatComesBackUncountedFromAnOutageIsTheTenantsAsBefore` and
`aLinkThatComesBackWithItsOnlyCountStuckGetsHalfTheRoomOfBeforeItsOutage`.

**Cost.** None. The log keeps only the last count. A leader that takes over while the whole link is down therefore knows no
share, and its tenants are [unmeasured](unmeasured-tenants-are-crowded.md) if the count then sticks.
