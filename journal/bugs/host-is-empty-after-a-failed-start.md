# A host was called empty while it had a server whose last start had failed

**Found by** a model-run test of shut-off servers under Nova. It stopped virtlogd for a moment, had the owner start a `SHUTOFF` server, and then drained the host.
The drain was done with 0 moves, its program ran, and the rack was safe. The server's only disk was still there.

**Cause.** Nova undefines a domain before each start, and a failed start leaves it undefined. `waves` knew shut-off VMs only by their definitions.
`VacancyProofs` saw the server's room in Placement, but let every server pass that was at rest. A failed hard reboot, which leaves `ERROR`, did the same.

**Fix.** [A server that Nova has on a host occupies it](../idle-servers.md), until it is moved, deleted or left on purpose. The storage that it was last seen with stays occupied too.

**Cost.** A server in `ERROR` that Nova still has on a host now holds up that host's drain, even if its build never made a disk. `CloudVm` has the new logged field `failed`.

**Tests.** `IdleServersTest`, `VacancyProofsTest.aServerAtRestIsNamedThoughTheInventoryLacksIt`, and `checks/nova --local failed-start failed-reboot`.
