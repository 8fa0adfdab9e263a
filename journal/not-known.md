# "Fits" and "Done" can say "not known"

## The problem

A plan had two answers. It said "Fits" and exited with 0 while a source's agent was dead, and `--watch` said "Done" and exited with 0 after a guest was lost in its switchover.
With exact inputs and no faults, 11 of 5,905 small halls that fitted ended late or left a VM (`bench/planner agreement`, seeds 285, 830, 901 to 3400 and 100001 to 105000).

## The design

`Fit` keeps its best estimate, `fits`, and lists each `Unknown` that could overturn it. The answer is derived from the two, so the documented field keeps its meaning, and `--accept-unknown` is exactly the earlier behavior.

| choice | why |
| --- | --- |
| A silent destination counts only if a second plan without it does not fit | The evacuation avoids it anyway. Otherwise one dead spare host would hold up every hall. |
| Silence is read from the log's agents, and not from the inventory | The first `evacuate` brings the inventory with it. |
| A plan asks again for 6 s before it calls a host silent | A new leader has heard nobody yet, and an agent restarts in seconds. It costs 6 s for each plan while any host is dead and not declared off. |
| `evacuate` goes on if agents have yet to connect or guests have yet to be sampled | A new cluster always starts so, and scripts rely on it. It learns both during the evacuation. `plan` and `survey` still exit with 1. |
| The API's refusal has `does_not_fit` as well as `not_known` | A program that knows only the first must still see that nothing started. |
| Every lost VM is a doubt | The log cannot tell a tenant's shutdown just after a move from a guest that the move killed. `--accept-unknown` does not cover it. |

## Slack

The 11 halls had six causes.

| seeds | cause | what was done |
| --- | --- | --- |
| 100074, 103150 | The plan staged a group. By its samples the group could just commit at once, so the evacuation tried that for 150 s first. | Fixed: such a group is staged unless it could commit at once with 10% more writes. |
| 285, 100637, 102454 | A destination has a port of 2.5 Gbps, and the evacuation sends it more than the plan did, or lets it idle. | The deadline must hold one more large VM on that host. |
| 101323 | A group was parked for another VM's window, and had to catch up again. | The deadline must hold one more copy of the group. |
| 104054 | Chatter took 11% of the room. | The deadline must hold `doubt_s` twice. |
| 830, 100174, 103603 | A staged group ran later than planned, and took the rate or the turn that a window needed. | A window's slack must be half of that group's time. |
| 100367 | Groups with earlier windows were left to their turn, and then ran just before a shared window. | A window's slack must hold the work of the windows that close between its start and its close. |

Only the first is a fix to the evacuation. For the fifth, a split group could yield to windows for longer, since it turns hurried with twice its time still in hand. That was not tried, because it spends the margin that keeps `max_split_s` under faults.

Rules for windows were tried on the recorded outcomes:

| rule: slack below | halls that lose their plain "Fits" | failures caught, of 4 |
| --- | ---: | --- |
| 0.25, 0.35, 0.5 of an overlapping staged group's time | 87, 117, 148 | 830 and 100174, each time |
| 0.3, 0.5, 1.0 of the work of earlier windows | 2, 10, 60 | 100367, from 0.5 |
| for a staged group, 0.25 or 0.5 of an earlier one's time | 2, 6 | 103603 |
| the rule that was kept, with each delay at most `doubt_s` | 159 | all |

The wider factors were kept, since four failures say little about the next. So 2.7% of the halls that fit are not known at any deadline, and 0.4% more at their own. The least deadline for a plain "Fits" is
16% later than before in the median hall, and 58% at the 95th percentile. On 900 seeds that played no part in the rules (500001 to 500900), 711 halls fit, and no plain "Fits" was wrong. 17 are not known at any deadline, and 3 more at their own.
That sample is weak evidence: none of the 711 would have been wrong by the earlier margins either, where one or two were to be expected.

On 900 more (700001 to 700900), 717 fit, of which 23 and 4 are not known in those two ways. **One plain "Fits" is wrong:** 700790 takes 183 s for a forecast of 64 s and a doubt of 34 s. It leaves no VM.
Its cause has not been traced, and no rule was changed for it.

Halls that did not fit before, for a narrow window or deadline, still exit with 3.
