# A group stays split while one destination after another dies

**Open. Found by** `bench/faults`, last in night 8200523, once in 1,500 nights. Two faults at the switchover each wasted a copy of 57 s, of a limit of 150.

**Cause.** A failed node excuses its own time, but not the copy that dies with it. No order of moves keeps the limit against a fault at each switchover.
[Taking the other member back was tried](untraced-seeds.md#not-mended).

**Test.** `FoundSplitTest.itIsWholeInTimeThoughOneDestinationAfterAnotherDies` is expected to fail.
