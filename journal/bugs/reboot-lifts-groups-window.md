# A member's reboot lifts its group's window

**Open. Found by** a model-run test of groups on a real cluster. A group waited for one member's window or cold move. That guest
rebooted, and its mates switched over about 3 s later. The group stayed split, with staging off (3 of 3).

**Cause,** as read from the code. `Admissions.window` and `SplitGuard.members` see only running VMs, and
`Fleet.awaitReturn` waits only for a group that is crossing already.

**Fix.** None has been tried.

**Test.** `checks/known/record/reboot-lifts-groups-window` is expected to fail.
