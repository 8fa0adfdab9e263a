# The last mate's commit during a member's reboot freed the group's racks

**Found by** a model-run test of suspended splits. The member that could not cross was stopped while its mates copied,
and started after they had crossed. Their rack had been called safe, and the group stayed split.

**Cause.** A commit that ended a split did not ask whether a member had gone during it.

**Fix and cost.** Those of [mate-crosses-during-reboot](mate-crosses-during-reboot.md).

**Test.** `AwaitedMemberTest.itKeepsThemIfTheLastMateCrossesMeanwhile`.
