# A member's reboot lifts its group's window

**Found by** a model-run test of groups on a real cluster. A group waited for one member's window or cold move. That guest
rebooted, and its mates switched over about 3 s later. The group stayed split, with staging off (3 of 3).

**Cause,** as read from the code. `Admissions.window` and `SplitGuard.members` see only running VMs, and
`Fleet.awaitReturn` waits only for a group that is crossing already.

**Fix.** By the [absence rule](../three-tables.md#absence), a group has no goal while a member that it would leave behind is
awaited or unknown. That covers a window, a cold move and a member that writes too fast alike.

**Test.** `AbsenceTest.aGroupWaitsForAMemberThatMayBeRebooting`.
