# `drain --dry-run` exits with 0 for a guest that no destination can take, and the survey before it says nothing either

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built. Class names are those of that release.

**Fault.** The site has no `evacuate`, as `survey --write-site` leaves it. A guest's disk is on shared storage that the only destination has not mounted. The survey does not name the guest. `drain --hall hall-a --to hall-b --dry-run` lists its move, and exits with 0.
The real drain blocks the guest within seconds, and `drain --watch` then waits without end. It showed in 2 of 2 runs, and twice on packaged hosts with other causes. With the storage mounted, the guest moves.

**Promise.** `--dry-run` lists "the VMs that could not move", and "exits with 3 if a VM would be blocked". The runbook names it as the way "to find out beforehand". `survey` "asks the destinations whether they lack anything that a guest needs".

**Cause.** `FitCheck.checkBothWays` asks only about guests of the evacuation's hall, and guests that a request already wants to move. A dry run makes no request, so `DrainPreview` plans with no findings, and does not say that it has none.

**Right.** Have the dry run ask the destinations about its guests, or answer "not known". Everything in "What a guest needs" goes through the same check: CPUs, bridges, secrets, firmware and claims. `rebalance --dry-run` probably lacks it too.

**Test.** `checks/known/run answers/dry-run-passes-a-guest-that-no-destination-takes`, which is expected to fail.
