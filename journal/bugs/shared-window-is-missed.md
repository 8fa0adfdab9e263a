# VMs miss windows that the plan kept, or that an earlier start would keep

**Mostly fixed. Found by** reading the code, and by `bench/planner agreement`: in 11 of its first 200 halls plan and night disagreed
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

I first doubled each tight VM's lead until the rehearsal kept its window. That overshot: busy guests waited for minutes,
and one was aborted for having sent ten times its memory.

**Left.** Of 1,000 fresh halls, 799 fitted and none of those ended late, but three left VMs. The last rule but one above
cured the first. In seed 3251 the night gives VMs of one window a slow host, since placement judges each window's need for
speed alone. Seed 3264 was not traced. Ten halls that did not fit blocked [other VMs](crowded-window-leaves-other-vms.md).

**Tests.** `AgreementTest`, where `everyVmOfAHallThatFitsKeepsItsWindow` is expected to fail, and
in `PlanAndNightTest` `loneVmsThatShareABriefWindowAllKeepIt`,
`aStagedGroupWithTimeInHandMakesWayForAWindow` and `soDoesAGroupThatIsCatchingUp`.

**Cost.** A guest that waits resends its writes, by prediction up to three times its memory. A split can last longer,
within its limit. Tight windows take a few more rehearsals to plan.
