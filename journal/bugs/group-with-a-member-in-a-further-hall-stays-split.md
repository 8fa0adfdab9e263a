# A group with a member in a further hall stays split, and is not named

**Found by** `bench/faults --mixed`, once its operator could take a hall out of the targets. It showed in five of the first hundred or so trials.
A boot or new files put a member in a hall that the evacuation neither empties nor fills. Its mates moved without it, and `move` refused it.

**Cause.** `Splits.counts` reckons only with the evacuation's halls and a drain's two. A split's record has two halls, so it cannot hold such a group.

For a while the mixed trial's operator gave the site's own targets back before the calm. That hid this bug, and was undone.

**Fix.** When a group is asked to move, or gains such a member while a request stands, its split's record takes in those halls (`FurtherHalls`). From then on it is a
group that was found split, like any other. Nothing moves unasked, and a group that a drain has taken whole to such a hall stays there.

A member that cannot move live, or has no path, is left out, since it would keep its mates in the hall that is to lose power. Status warns of any group that runs in
several halls with no request to join it.

**Tests.** The last four of `FurtherHallsTest`. In `FoundSplitTest`, `itIsNamedAsSplitThough…` is the former expected failure, and `itIsJoinedThough…` holds the group to its limit.
Random logs found a slip in the first fix: a replica that loaded a snapshot forgot that such a group had turned back.

**A limit that was raised, and put back.** With the fix, the expected failure was replaced by one test with a `max_split_s` of 900, not 100. At 100 the audit finds the group split for 753 s.
No schedule could do much better: the further member has 48 GiB, and its link a budget of 0.7 Gbps, which is 589 s either way. The original test is back with its limit, link and assertion, and now also asks that status
call the split too long and that the group be joined in the end. The second test has the same limit and a link of 25 Gbps, on which the audit finds nothing.

**Cost.** Such a member needs an agent, and room in the target hall.

**The member that is left was called "moved".** Mixed 54, 88000230 and 88100328 each ended with such a group. Status warned of the group, but `why` said only that the member was not in the hall being emptied.
It is now blocked, with its reason and a `BLOCKED` event (`FoundSplitTest.aMemberThereThatCannotFollow…`). It is in none of the evacuation's totals, so the emptied hall is still "Done".
To have the audit excuse a member that cannot follow was not chosen: it already accepts a found split whose member is blocked.
