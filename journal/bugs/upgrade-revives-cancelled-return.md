# An upgrade asks again for a VM whose move was cancelled

**Found by** a model-run test of upgrades. On d6cb82d: `evacuate`, `exclude db`, `return`, `cancel --all`. After the upgrade,
`exclude db --undo` moved db (2 of 2).

**Cause.** The step to format 3 gives a goal to an excluded VM that is not marked as cancelled, since old requests passed such
VMs over. Format 2 never marked a VM that had no goal.

**Options.** Giving such VMs no request would lose the `return` instead, where nobody cancelled it. Changing the step itself
would change what released entries mean.

**Fix.** The conversion to format 4 looks the VM up in the history of commands. If the last accepted command that bears on it
is a `cancel`, it is cancelled. That also mends a cluster that has been through f16facc3 since. The history keeps 300
characters of a command, so a VM that a longer `cancel` named past that point is still missed.

**Test.** `ConversionTest.anExcludedVmReturnsUnlessFormat2CancelledIt`.
