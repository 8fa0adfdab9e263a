# Survey says that a shut-off VM fits, though a leftover definition makes its only destination refuse it

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built. Class names are those of that release.

**Fault** (wrong answer) `db` ran on a1, and is now shut off. b1 has a leftover definition of it, as any `virsh migrate --persistent` leaves. Expected: survey lists a `PROBLEM`, and the hall does not fit.
Got: survey and `evacuate` say "Fits" and name nothing. Three attempts then fail with "it has a domain or a saved image of that name", and `db` is blocked in the night.
Where every host defines every VM, that happens to all shut-off VMs. Seen in 2 of 2 runs. The control leaves `db` running, and it moves.

**Promise** libvirt.md: the plan sends a guest only to a destination that can take it, and survey lists a shut-off domain that has taken a guest's name as a `PROBLEM`.

**Cause** `Claims.holdIdentity` holds a name against every guest but the one of the same UUID, which is right only for a live arrival. `ShutOffArrival.requireVacancy` refuses any domain of that name, and no survey asks that.

**Right** A destination's definition holds its name against that same VM while the VM is shut off. Survey does not ask the other checks of `ShutOffArrival` either: room for the saved image, and libvirt's storage driver.

**Test.** `checks/known/run answers/survey-misses-a-leftover-that-refuses-a-shut-off-vm`, which is expected to fail.
