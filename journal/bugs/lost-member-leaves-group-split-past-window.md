# A group that loses a member late in its window stays split

**Fixed.** Found by `bench/faults` once a failed node excused only its own time: four seeds in 1,300.

**How it shows.** A group commits, and one destination loses its member, which goes on at its source. The window closes
before another copy can end. The member is `blocked`, and the others cannot come back either, until the operator gives a
later `not_after`.

**Cause.** A split group was turned back by `max_split_s` alone, and so only after its window had closed.

**Fix.** It also turns back at the last chance that its window gives, if the way on is stalled or does not fit
(`WindowsTest.aGroupTurnsBackIfItsLostMemberCannotFollowInItsWindow`). It is then whole, but has missed its window.

The lost member also waited behind other VMs' windows, since `max_split_s` left it time, and so missed its own. It now
goes first once either is near (`aLostMemberGoesBeforeWindowsThatCloseLaterThanItsOwn`). And a group is no longer turned
to and fro after its window has closed.

**A reserve.** Closing each group's window earlier in the plan alone could not help, since faults delay the commit. The plan, the dispatcher
and the leader now all keep a joint commit out of the window's end (`SwitchWindow.forCommitting`): 10 s, and twice the largest member's time on
one stream. A group that is later stays whole, and is `blocked` (`aDelayedGroupCommitsOnlyWhileALostMemberCouldFollow`). In seeds 10376, 20681,
22847 and 30934 the commit came 0 to 11 s before the last stop. They pass now, as do 30699, 30890 and 53355, but a changed plan also changes where
a seed's faults fall.

**Cost.** A group that could only have committed in that reserve now misses its window, though no member might have been lost.
`bench/rules 1 24` left 3 of 4,886 VMs, in one hall with faults, where it had left none.

**What that left.** The reserve is at most a third of the window. Without that limit, no large group could use a short window at all, though its
copy can begin before the window opens. So a member whose copy takes longer is not covered.
Nor can any reserve cover further faults: in 53355
the member was lost twice, and the leader's clock then leapt 22 s. `windows` then forbids both moves that `affinity` asks for.

Seed 112 shows another way in. Files add to a group a VM that crossed earlier, and whose silent host is in fact
dead. The group counts as split, so its members go one by one with no reserve. One crosses, all schedulers fail, and the window closes on the other.

**The ranking.** No margin can serve both promises, so `affinity` now outranks `windows`. A split group's window has no close
(`SwitchWindow.forRejoining`), in the plan, the dispatcher, the leader and the ledger. The reserve and the turn back stay, since they
keep both promises where that can be done. Only the close yields: a split that a move made always begins after the opening.
A plan in which a group that starts split would pass its window does not fit, and says so.

**Test.** `WindowsTest.aGroupThatLosesAMemberLateInItsWindowIsWholeInTime` and `aGroupThatStartsSplitIsMadeWholeThoughItsWindowIsTooShort`.

**Why no ranking keeps both.** A member can be lost at the first moment of its window, and again at the end of each further copy. When the window closes the group is split, and
only another switchover makes it whole. The one way to be sure is never to move a group that has a `not_after`. `WindowsTest.andKeepsThatWindow` shows the late switchover, and is expected to fail.
