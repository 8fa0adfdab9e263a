# VMs miss windows that the plan kept, or that an earlier start would keep

**Found by** reading the code, and by `bench/planner agreement`: in 11 of its first 200 halls plan and night disagreed
on a window.

| cause | fix |
| --- | --- |
| Each VM that shares a window began as if alone. | `SharedWindows` lays them out backwards, the busiest last. They wait, ready, on twice their writes. |
| A group that was catching up, or staged, went before a window. | A pressed window goes first, unless the split has no time in hand. The rehearsal has the same rule. |
| A split group's own window put it before all others. | Its window binds only its first commit, which its smallest member makes. |
| A group was staged too late to be over before another's window. | It waits for that one. |
| VMs that the plan had given up took rate from the others. | They still try, but last. |
| A replan counted moves under way in full, and called others late. | It counts what they have left. |
| The first VM of a window used up slack that the last did not have. | All go by the slack of the last. |
| A window was kept with seconds to spare, behind other moves. | Such a hall does not fit. |
| Another unit's trial of faster hosts displaced a VM with a window. | [It may not](fast-hosts-go-to-others.md). |
| A later plan put every split group before all windows, called those late, and so had them served last. | It is told what time each split has left, and goes by the night's rule. |
| A later plan placed every VM afresh, and sometimes worse. | Where a window is missed or a host sets the end, it also rehearses the earlier hosts, and keeps the better. |

I first doubled each tight VM's lead until the rehearsal kept its window. That overshot: busy guests waited for minutes,
and one was aborted for having sent ten times its memory.

**Result.** Of 1,000 halls that no fix was made on (seeds 6001 to 7000), 806 fitted, and none of those left a VM. Before the
last three rules, about one in 200 did. One [ended late](slow-host-ends-the-night-late.md), which is now foreseen. Thirteen that did not fit blocked
[other VMs](crowded-window-leaves-other-vms.md).

**Tests.** `AgreementTest`, and
in `PlanAndNightTest` `loneVmsThatShareABriefWindowAllKeepIt`,
`aStagedGroupWithTimeInHandMakesWayForAWindow` and `soDoesAGroupThatIsCatchingUp`.

**Cost.** A guest that waits resends its writes, by prediction up to three times its memory. A split can last longer,
within its limit. Tight windows take a few more rehearsals to plan, and some later plans are made twice.
