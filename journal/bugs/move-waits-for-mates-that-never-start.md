# A move that joins a group as it is admitted waits for mates that never start

Found by `bench/faults`: seed 2572 of 3cb4672, where it kept a group split for over seven minutes.

**How it showed.** Files put a VM in a group 2 ms before the log admitted that VM's move. It was copied for 460 s and never stopped,
and was called blocked for not converging. Its mate "waited for its turn" on idle links.

**Cause.** Files abort the copies of a group that gains a member, but this admission came after them. The leader stops only a whole group.
The dispatcher took the lone move for the group's, and so launched no other member.

**Fix.** At each review the dispatcher checks that the moves bound for one commit include every member that has to move. If not, it ends
them and plans again, with no back-off. That also covers a member that is booted or included in the same moment.

**Test.** `NewFilesTest.aMoveThatIsAdmittedJustAsItJoinsAGroupDoesNotWaitForItsMatesForEver`.

**Cost.** One look-up for each member under way, at each review.
