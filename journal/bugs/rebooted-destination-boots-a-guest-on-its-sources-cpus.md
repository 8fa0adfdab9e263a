# A rebooted destination booted a guest on its source's CPUs

**Found by** a model-run test of the fixes to the Nova driver, on a real cloud.

**How it showed.** The destination of a server with dedicated CPUs rebooted between the landing and Nova's record. The server came up pinned outside that host's `cpu_dedicated_set`.

**Cause.** By reading, the driver booted it before Nova had applied the migration's context. A first version of [that boot](rebooted-destination-leaves-server-shut-off.md) brought it in, before it was committed.

**Fix.** The boot runs within `mutated_migration_context()`.

**Test.** `checks/nova rebooted-pins`. Huge pages and PCI devices were not tried.

**Cost.** None is known.
