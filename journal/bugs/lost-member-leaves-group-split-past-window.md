# A group that loses a member late in its window stays split

**Partly fixed.** Found by `bench/faults` once a failed node excused only its own time: four seeds in 1,300.

**How it shows.** A group commits, and one destination loses its member, which goes on at its source. The window closes
before another copy can end. The member is `blocked`, and the others cannot come back either, until the operator gives a
later `not_after`.

**Cause.** A split group was turned back by `max_split_s` alone, and so only after its window had closed.

**Fix.** It also turns back at the last chance that its window gives, if the way on is stalled or does not fit
(`WindowsTest.aGroupTurnsBackIfItsLostMemberCannotFollowInItsWindow`). It is then whole, but has missed its window.

The lost member also waited behind other VMs' windows, since `max_split_s` left it time, and so missed its own. It now
goes first once either is near (`aLostMemberGoesBeforeWindowsThatCloseLaterThanItsOwn`). And a group is no longer turned
to and fro after its window has closed.

**What is left.** Where neither way fits, `windows` forbids both moves that `affinity` asks for. Seeds 10376 and 20681 of
`bench/faults` show it, and the audit counts it. Seeds 30699 and 22847 fail alike, and were not traced.

**Tried: time in reserve.** I closed each group's window earlier by its longest copy, in the plan. That cost nothing, as
19 of 620 groups were blocked either way, but it cannot help: in 10376 faults delay the commit to the window's last
second. Only a refusal to commit so late would. That leaves every such group in the hall for certain, to guard against a
hypervisor that dies in the milliseconds before it resumes, and a slower second copy would still defeat it. Both end with
the same step by the operator, so I did not build that.

`WindowsTest.aGroupThatLosesAMemberLateInItsWindowIsWholeInTime` is expected to fail.
