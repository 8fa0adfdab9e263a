# Where a window has too many VMs, plan and night leave different ones

**Fixed. Found by** `bench/planner agreement`, as in seeds 492, 622 and 634. The plan says that such a hall does not fit,
but the night may move a VM that it named, or leave another.

**Cause.** Which VM is last turns on seconds, and the leader plans again from its own samples. VMs that the plan gives
up are still tried.

**Tried.** Those now go last, which removed some of the cases. Never trying them would make the two agree more often, by
leaving VMs that could move.

Later plans now keep earlier hosts that serve better, and count a split's time in hand. That cured the halls that fit.
Of 194 fresh halls that did not, 13 still disagree, all but one over a window. In six the night leaves VMs that the plan did
not name; in the others it only moves some that the plan gave up. To agree always, the night would have to follow the
rehearsal to the second, which measured rates never do.

That last sentence was wrong: the choice need not turn on seconds at all.

**Fix.** The plan gave up whichever VMs its rehearsal happened to end last, mostly small ones. `CrowdedWindows` gives up the
largest of those that were in a late VM's way, which no measurement changes, and later plans keep that choice. Three other causes came out
of the same seeds. The table is for the halls of seeds 1 to 2,500 whose plan gives up a window, each row on top of the last.

| change | halls | VMs that the plan gives up | that the night leaves | halls where only the plan blocks some | only the night |
| --- | ---: | ---: | ---: | ---: | ---: |
| before | 37 | 273 | 163 | 22 | 9 |
| give up the largest | 40 | 239 | 152 | 17 | 8 |
| later plans keep the choice; both split a staged group by its smallest member | 32 | 119 | 112 | 6 | 2 |
| no group is staged while its split would starve a window that presses | 30 | 105 | 93 | 5 | 1 |

The second row alone made some nights worse. A VM that was given up was still tried, the next plan found it under way, and gave up
six small ones for it.

**What is left** is said by the plan: "about N of the M VMs that compete for the same time", with the M in `contested`. In five of the
six halls the night moves VMs that the plan gave up, which it says that it will try. Never trying them would agree, by leaving VMs that can move.
`bench/planner agreement` still counts these as disagreements.

**Test.** `AgreementTest.whereAWindowHasTooManyVmsBothLeaveTheSameOnes`, and the three after it.

**Cost.** Up to nine more rehearsals, in a plan that gives up a window.

## Still open in halls that do not fit

The third answer of a plan does not change this. In 2 of 900 further halls (500824 and 500836) the plan gives up a window that the evacuation keeps, and so says "Does not fit" in error.
To call those not known, the plan would have to rehearse again with wider windows. That was not built: the error is on the safe side, the plan says that those VMs will be tried, and scripts rely on status 3 for a crowded window.

**Rehearsing again with wider windows was then tried, and failed.** Each hall of seeds 500,601 to 500,900 whose plan gives up a crowded window was planned again, with every `not_after` later by a share of `doubt_s`.

| seed | VMs that the plan blocks | that the evacuation leaves | blocked with a quarter of `doubt_s` more | with all of it |
| --- | ---: | ---: | ---: | ---: |
| 500653 | 1 | 1 | 0 | 0 |
| 500769 | 1 | 1 | 1 | 0 |
| 500824 | 6 | 5 | 0 | 0 |
| 500836 | 10 | 7 | 8 | 6 |
| 500900 | 1 | 1 | 0 | 0 |

The evacuation leaves VMs in all five, so "Does not fit" is right for each, also for 500824 and 500836: the paragraph above misread them. Only the count is too high, which the plan gives as "about".
Calling a hall not known if wider windows fit would take a true answer from three or four of the five, and correct none. So nothing was changed.
