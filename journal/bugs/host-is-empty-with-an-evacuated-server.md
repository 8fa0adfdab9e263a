# A host was called empty while it had a server that Nova had evacuated to it

**Found by** a model-run test of shut-off servers under Nova. A host died, and nobody declared it off. An administrator evacuated its server, which left that `SHUTOFF` on a second host.
A drain then called the second host empty.

**Cause.** The ledger still had the VM on the silent host, so it took the new definition for a leftover. `VacancyProofs` let the server pass, since it was at rest.

**Fix.** A definition on the host that Nova names is never [a leftover](../leftover-definitions.md), and [Nova's own record occupies the host](../idle-servers.md) as well.
The server moves once the dead host has been declared off.

**Test.** `IdleServersTest.itCountsThoughTheLedgerHasItsVmOnAnotherHost`.
