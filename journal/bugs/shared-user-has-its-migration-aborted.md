# A new leader aborts the migration of somebody who shares its user

**Open.** Found by reading. It needs a migration between a booking's two hosts, begun during that booking, and a failover.

**Cause.** Nova's records of migrations name their user, and lack the request id that marks those of `waves`.

**Fix.** None was tried. The driver sees both ids, so it could ignore an abort from `waves` of a migration that is not.

**Test.** `NovaTest.aNewLeaderAbortsNoMigrationOfSomebodyWhoSharesItsUser`, which is expected to fail.
