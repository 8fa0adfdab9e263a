# With the site that the install page writes, `survey` and `status --cold` name no guest that cannot move live

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built. Class names are those of that release.

**Fault.** The site has no `evacuate`, as `survey --write-site` leaves it. A guest has a passed-through device. `survey` prints no problem and exits with 0, and `status --cold` says "No VM is known to need a cold move".
A dry run in the same second names the guest and its device, so the cluster does know. It showed in 2 of 2 runs. With an `evacuate` line, both commands name the guest.
On packaged hosts that had joined without `--allow-emulation`, no running guest could move live, and the survey's only problem was "No counters".

**Promise.** "`waves status --cold` and `waves survey` list these guests, each with its cause" (runbook). "The survey reports each problem that it finds with an agent, a link, a guest or a guest's storage" (commands). The install page has the site "checked" in this way before `drain --hall`.

**Cause.** `StatusSnapshot.coldMoves` keeps the VMs for which `VmRows.coldMove` gives a cause. That gives one only for a VM that is due, is being drained, or is in the evacuation's hall. `SurveyCommand` names guests only through the evacuation's plan.

**Right.** List every guest whose own host or row says that it cannot move live, with or without an `evacuate` line. The metric `waves_cold_move_vms` is likely to be 0 for the same reason.

**Test.** `checks/known/run answers/survey-with-no-evacuate-names-no-guest-that-cannot-move`, which is expected to fail.
