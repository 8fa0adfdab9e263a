# A group turned back into a safe rack, after files added a guest that was in doubt

**Found by** a model-run test of the core. A group had moved and its rack was safe. Files added a guest that was in
doubt, and `resolve` put that guest back. It could not cross again, so the group turned back into the rack.

**Cause.** Files that split a group take away its way back. These left it whole, and the revert then split it as if by
one of the group's own moves.

**Fix.** When a VM whose commit may yet be reverted joins a group, all its members lose their way back. Files that give
such a VM an excluded mate are refused, as `exclude` is, since a revert would then split the group for good.

**Test.** `StandingRequestsTest.aRevertOfANewMemberSendsNoGroupBackToTheHostsThatItHadLeft` and
`filesGiveNoExcludedMateToAGuestThatMayBeReverted`.

**Cost.** A group that is split in this way can turn back only to hosts that are still in use.
