# Status advises a cordon that is refused

**Found by** a model-run test of groups on a real cluster. A staged group's member was shut down before it crossed. Status
called its mate's old rack unsafe and advised `cordon`, which was refused since the group "is split" (2 of 2). `CASE=cancel` shows
`waiting-cancel-fires-in-reboot` for that member.

**Cause,** as read from the code. 7aaf0260 made `Fleet.waysBack`, `SplitCheck.requireBudget` and `Requests.exclude`
count suspended splits, and the advice did not follow. That change stays, since it keeps such groups from being split for good.

**Fix.** A cordon is refused only while the group runs in both halls. To change the advice instead would have left the rack
reserved for up to `max_split_s`, for a member that most often never returns. If it does return, the group can only go on.

**Test.** `AwaitedMemberTest.aCordonFreesItsOldHostWhileItRunsInOneHall`. `itsWaysStayOpen` had asserted the refusal.
