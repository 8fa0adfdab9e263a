# A staged group's own chatter split it for good

**Found by** a model-run test of the planner. One member crossed, its chatter with the rest filled the link, and nothing
could move either way.

**Cause.** Staging was judged on the room before the split, and the rehearsal moved a staged group across in one step.

**Fix.** `Feasibility` judges the split on the room that the group's chatter leaves at worst. Members cross in any
order, so that is the heaviest n²/4 pairs, each in its heavier direction. At night the members' chatter with other VMs
counts too. The rehearsal moves staged members one by one.

**Test.** `PlanAndNightTest.aGroupWhoseOwnChatterWouldStopItIsNotSplit`, with `oneWhoseChatterLeavesRoomIsStaged`.

**Cost.** The bound is exact for a star or an even clique, and too high for some other shapes. Such a group may be
blocked though a lucky order would have got it across.
