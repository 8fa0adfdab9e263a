# An upgrade asks again for a VM whose move was cancelled

**Open. Found by** a model-run test of upgrades. On d6cb82d: `evacuate`, `exclude db`, `return`, `cancel --all`. After the upgrade,
`exclude db --undo` moved db (2 of 2).

**Cause,** as read from the code. `Upgrade.toFormat3` gives a goal to an excluded VM that is not marked as cancelled, since
old requests passed such VMs over. Format 2 never marked a VM that had no goal.

**Fix.** None has been tried.

**Test.** `checks/known/tools/upgrade-revives-cancelled-return` is expected to fail.
