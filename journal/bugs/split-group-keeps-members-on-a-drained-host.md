# A split group kept its members on a drained host

**Found by** `bench/faults --drains 7000635` at abb7adee.

**How it showed.** Two members had crossed, and a third was blocked. A drain of their new host gave them no goal for as long as the group was split.

**Cause.** No member of a crossing group could move within its hall, since the dispatcher took any member with a goal for one that had yet to cross.
The rule is as old as drains. The seed passes at de4e641b only because its night goes otherwise.

**Fix.** Such a member moves, alone. `ClusterView.toCross` tells it from those that change halls. Its window is its own, and does not shut its mates'. A pause holds it.

**Test.** `RankedRequestsTest.aMemberThatHasCrossedLeavesADrainedHostWithoutHoldingUpItsMate`.

**Cost.** Its copy is wasted if the group then turns back.
