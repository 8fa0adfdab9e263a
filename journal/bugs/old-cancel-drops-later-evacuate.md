# An old `cancel` outlived the `evacuate` that followed it

**Found by** a model-run test of the core. A guest committed, `cancel --all` was given, and then `evacuate`. When the
guest was reverted it became cancelled, and so did a member that later files added to its group.

**Cause.** The fix for [revert-undoes-cancel](revert-undoes-cancel.md) marks every VM that a cancel covers, also those
that have moved. `evacuate` cleared the mark only on the VMs that were on its hosts at that moment.

**Fix.** `evacuate` also lifts the cancel of the VMs that have left its hosts, gone ones too. A group keeps its cancel
while that still holds a member on some other host of the hall.

**Test.** `StandingRequestsTest.aLaterEvacuateOfItsHostOutranksTheCancelOfAGuestThatHadLeft` and
`aCancelThatAnEvacuateHasFollowedDoesNotReachANewMember`.

**Cost.** One more pass over the VMs in each `evacuate`.
