# An upgrade asks again for a VM whose move was cancelled

**Found by** a model-run test of upgrades. On d6cb82d: `evacuate`, `exclude db`, `return`, `cancel --all`. After the upgrade,
`exclude db --undo` moved db (2 of 2).

**Cause.** The step to format 3 gives a goal to an excluded VM that is not marked as cancelled, since old requests passed such
VMs over. Format 2 never marked a VM that had no goal.

**Options.** Giving such VMs no request would lose the `return` instead, where nobody cancelled it. Changing the step itself
would change what released entries mean.

**Fix.** The conversion to format 4 looks the VM up in the history of commands. If the last accepted command that bears on it
is a `cancel`, it is cancelled. That also mends a cluster that has been through f16facc3 since. The history keeps 300
characters of a command, so that misses a VM which a longer `cancel` named past that point.

**The long cancel.** Its names are lost wherever a snapshot has replaced its entry, and all replicas must agree. So the step to format 5 cancels each excluded VM that is to
return, if such a line follows the last `return` and is older than the first event. Format 2 had no events. Doing it in the conversion to format 4 would have changed what that format's logs mean.

**Cost.** An excluded VM that the line did not name is cancelled too. Status says so, and a repeated `return` takes it.

**Tests.** `ConversionTest.anExcludedVmReturnsUnlessFormat2CancelledIt` and `aVmThatALongCancelNamedLastStaysCancelled`.
