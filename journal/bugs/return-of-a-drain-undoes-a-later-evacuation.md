# `return --drain` fetches a VM that a later evacuation, and not the drain, took out of the hall

**Found by** a model-run test of b41f9d86 on real processes. Class names are those of that release.

**Fault.** `waves drain --rack ra1` moves `web` to rack `ra2` of the same hall. `waves evacuate --rack ra2` then takes it to hall B. `waves return --drain ra1` brings it back to hall A, and so undoes the evacuation's move.
It showed in 2 of 2 runs, and under the random load after a plain `move`. Without the evacuation, the command is refused, since the drain took no VM out of the hall.

**Promise.** `return --drain` "sends the VMs that the drain took out of that hall back to their own hosts".

**Cause.** `DrainReturns.ask` selects each VM whose first host in the drain was in the hall, and that is in another hall now. It does not ask which request took the VM there.

**Fix.** `DrainReturns` passes over a VM whose last switchover in that drain ended inside the hall.

**Tests.** `RequestOutcomesTest.aDrainsReturnDoesNotUndoALaterEvacuation`.
