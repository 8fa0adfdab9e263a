# Which member split a staged group was a race

**Found by** three scripts whose set-up needs the smaller of two members to cross first, and no longer got that.

**Cause.** On a link with room for one stream, both members were admitted together, and the one whose hosts answered
first got the rate. That was so in d6cb82d too. But there, when the larger won and then turned too busy, the smaller
crossed all the same. Since [a group that could not finish is not split](staged-group-split-past-limit.md), it rightly
does not, so the race decided whether the group was split at all.

**Fix.** On such a link the smallest member leads, as it already did under a window. The others wait while the leader's
hosts prepare. To have it lead on every link lengthened the splits of 300 generated halls by 18%, so that was undone.

**The other order.** With the largest first, its copy is over before the split begins: 7 s of split in place of 13 for
members of 6 and 3 GiB. But a turn then has the largest to take back, and a window's first commit comes later. A group is
staged only if all its copies fit in half of `max_split_s`, so either order keeps the limit.

**Test.** `StagedGroupsTest.onOneStreamItsSmallestMemberCrossesFirstThoughItsDestinationIsReadyLast`.

**Cost.** On one stream, a split lasts longer by the difference between those two copies.
