# A drain's dry run says "try again: waves move --back VM", which sends the guest to its old host in the other hall

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built. Class names are those of that release.

**Fault.** The site has no `evacuate`, as `survey --write-site` leaves it. `db` was moved from `a1` to `b1`, and then cannot move live for a while. `drain --host b1 --dry-run` says "remove the cause and try again: waves move --back db".
The operator does both. The drain would have kept `db` in hall B, but the advised command migrates it to `a1` in hall A. It showed in 2 of 2 runs. Without that command `db` stays.
For a guest that never moved, the advised command is refused with "the site has no `evacuate`". So the advice is never right here.

**Promise.** A message's command solves the problem that it names (runbook, "What status says"). A dry run's advice should not ask for an unrelated migration.

**Cause.** `ImpedimentTracker.keepingItsWay` rewrites `waves move VM` to `waves move --back VM` if the VM's `goalHall()` equals the evacuation's `from()`. With no `evacuate` and no request, that test holds. The dry run prints the fix as it is, whereas `why` replaces it for a real drain.

**Right.** Rewrite only for a VM that has a move back. In a dry run, say to repeat the dry run: the plain `waves move VM` is no retry of a drain either. Look at the other comparisons with `evacuation().from()` in a site that has none.

**Test.** `checks/known/run answers/dry-run-advises-a-move-back-to-the-old-host`, which is expected to fail.
