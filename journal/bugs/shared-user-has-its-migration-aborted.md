# A new leader aborts the migration of somebody who shares its user

**Open in part.** Found by reading. It needs a migration between a booking's two hosts, begun during that booking, and a failover.

**Cause.** Nova's records of migrations name their user, and lack the request id that marks those of `waves`.

**Fix.** An abort's request id names its booking, and the driver ends only that booking's migration.

**Still open.** A request that has stalled in a conductor for 70 s has reached no driver, and no API shows its id. A new leader resets that server, as it would its own.

**Tests.** `checks/nova shared-user`, which failed before, and `NovaTest.anAbortNamesItsBooking…`. They replace a test that forbade the call itself.
`aNewLeaderResetsNoStalledRequest…` is expected to fail.
