# A dead destination keeps a NUMA server migrating for ever

**Found by** a model-run test of the connectors. The server stayed `MIGRATING` after its destination was declared off.

**Cause.** For a server with a NUMA topology, Nova's rollback calls the destination to drop its claim. The driver repeated the rollback until that succeeded.

**Fix.** The driver makes that call itself, and goes on if it times out. A destination counts only the claims of open migrations.

**Test.** `checks/nova dead-destination`.

**Cost.** Such a rollback waits for one timeout, which is 60 s as Nova is shipped.
