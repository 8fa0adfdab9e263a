# A group that loses a member late in its window stays split

**Partly fixed.** Found by `bench/faults` once a failed node excused only its own time: four seeds in 1,300.

**How it shows.** A group commits, and one destination loses its member, which goes on at its source. The window closes
before another copy can end. The member is `blocked`, and the others cannot come back either, until the operator gives a
later `not_after`.

**Cause.** A split group was turned back by `max_split_s` alone, and so only after its window had closed.

**Fix.** It also turns back at the last chance that its window gives, if the way on is stalled or does not fit
(`WindowsTest.aGroupTurnsBackIfItsLostMemberCannotFollowInItsWindow`). It is then whole, but has missed its window.

**What is left.** Where neither way fits, `windows` forbids both moves that `affinity` asks for. Keeping time for a second copy in reserve
would block groups that fit their window, and a second loss would defeat it. The audit counts such a split.
`WindowsTest.aGroupThatLosesAMemberLateInItsWindowIsWholeInTime` is expected to fail.
