# A hall fitted, and its night blocked VMs as too fast under chatter

**Fixed. Found by** comparing plan and night on generated halls of about ten VMs, with flows of up to 4 Gbps over a link of 10.

**Cause.** A plan checked a unit against the chatter at its turn only if it could not cross as the very last. Two units that could each be last, but not
both, were never checked. Nor was a staged group. And the night could begin a third unit out of turn, whose chatter stranded them.

**Fix.** Every unit whose own traffic is over a fifth of the room is checked at its turn. One that can cross neither then nor later goes first, and is blocked in the plan if it fails there too.
Later talkers wait for one that could not cross under their chatter.

**What failed.** Making only later neighbours wait changed neither hall. The night's own plan already had the stranding order, and the unit that
did the harm was no neighbour.

**Test.** `PlanAndNightTest.aHallOfBusyTalkersFitsOnlyIfItsNightEmptiesIt`. One hall now empties, where 4 of 9 VMs were left. The other is now said not to fit.
