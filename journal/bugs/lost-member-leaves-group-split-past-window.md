# A group that loses a member late in its window stays split

**Open.** Found by `bench/faults` once a failed node excused only its own time: four seeds in 1,300.

**How it shows.** A group commits, and one destination loses its member, which goes on at its source. The window closes
before another copy can end. The member is `blocked`, and the others cannot come back either, until the operator gives a
later `not_after`.

**Why it is not fixed.** `windows` forbids both moves that `affinity` asks for. Keeping time for a second copy in reserve
would block groups that fit their window, and a second loss would defeat it. Turning back at once would save those whose
way back is shorter than the member's copy. That was not tried: today a group turns back only after the window has closed.

**The audit** does not count such a split while the window is closed, since a node of the group had failed.

**Test.** `WindowsTest.aGroupThatLosesAMemberLateInItsWindowIsWholeInTime`, expected to fail.
