# Status advises a cordon that is refused

**Open. Found by** a model-run test of groups on a real cluster. A staged group's member was shut down before it crossed. Status
called its mate's old rack unsafe and advised `cordon`, which was refused since the group "is split" (2 of 2). `CASE=cancel` shows
`waiting-cancel-fires-in-reboot` for that member.

**Cause,** as read from the code. 7aaf0260 made `Fleet.waysBack`, `SplitCheck.requireBudget` and `Requests.exclude`
count suspended splits, and the advice did not follow. That change stays, since it keeps such groups from being split for good.

**Fix.** None has been tried.

**Test.** `checks/known/record/awaited-member-refuses-cordon` is expected to fail.
