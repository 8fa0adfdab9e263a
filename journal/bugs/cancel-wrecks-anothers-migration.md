# The leader "mended" an administrator's migration while it ran

**Found by** a model-run test of the OpenStack connector. The guest moved, but its server ended in `ERROR` with its room on the wrong host.

**Cause.** Any live migration between a booking's two hosts counted as the booking's, and as lost after 70 s.

**Fix.** A record is the booking's if it followed this leader's request, or after a failover if the schedulers' user made it. The leader aborts no other, and
mends none that its source still has. The driver offers only the requests of `waves`. [The design](../nova-late-orders.md) says what remains.

**Test.** `NovaTest.leavesAnotherMigrationAlone` and `keepsTheErrorOfAnothersMigration`.
