# A group in two halls that were both being emptied was blocked

Found by a search of simulated faults. A third hall could take the group, but each member was sent to the other's hall.

**Cause.** A group with a member in one of its allowed halls could only join it there.

**Fix.** `GroupState.narrow` passes over a hall that the evacuation or a drain empties whole, if another is allowed.

**Test.** `HostDrainsTest.aGroupInTwoHallsThatAreBothEmptiedMeetsInAThird`.
