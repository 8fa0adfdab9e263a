# `waves hosts` calls a closed host `up`, with all its room free

**Found by** a model-run test of b41f9d86 on real processes. Class names are those of that release.

**Fault.** An evacuation empties `a-1`, and is ended, so the host is closed. `waves hosts` lists it as `up`, and `hosts --state up` selects it. `waves move db --to a-1` is refused, as the host "may have lost its power".
Nothing in the list or its JSON shows that the host takes no guests. It showed in 2 of 2 runs. After `cordon --undo`, both answers agree.

**Promise.** A host is `draining` if the evacuation "has emptied it and keeps it out of service", and `cordoned` if it "takes no more guests". It is `up` only if no such state fits (commands, "hosts and vms").

**Cause.** `FleetLists.row` knows the drains, the open evacuation and the cordons, but not `EvacuationScopes.keptEmpty`.

**Fix.** A closed host is `draining`, as the manual says.

**Tests.** `RequestOutcomesTest.aClosedHostIsNotListedAsUp`.
