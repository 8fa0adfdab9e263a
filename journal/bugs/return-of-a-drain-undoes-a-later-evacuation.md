# `return --drain` fetches a VM that a later evacuation, and not the drain, took out of the hall

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built. Class names are those of that release.

**Fault.** `waves drain --rack ra1` moves `web` to rack `ra2` of the same hall. `waves evacuate --rack ra2` then takes it to hall B. `waves return --drain ra1` brings it back to hall A, and so undoes the evacuation's move.
It showed in 2 of 2 runs, and under the random load after a plain `move`. Without the evacuation, the command is refused, since the drain took no VM out of the hall.

**Promise.** `return --drain` "sends the VMs that the drain took out of that hall back to their own hosts".

**Cause.** `DrainReturns.ask` selects each VM whose first host in the drain was in the hall, and that is in another hall now. It does not ask which request took the VM there.

**Right.** Select only VMs whose journey in that drain ended in another hall. `PutBacks.isWantedElsewhere` has a rule for VMs that a later command has placed.

**Test.** `checks/known/run answers/return-of-a-drain-undoes-a-later-evacuation`, which is expected to fail.
