# VMs of a copy that was given up were never queued again

**Found by** seed 5 of `bench/faults`, once a change of rates had altered its night. Six VMs waited "for their turn" for
good, on idle links.

**Cause.** Files had taken one VM out of a group in mid-copy, so the copy spanned two units of the plan. Both were off the
queue. When the copy was given up, only its first member's unit was put back.

**Fix.** Every member's unit is.

**Test.** `ParkingTest.everyVmOfACopyThatIsGivenUpIsQueuedAgainThoughFilesHaveRegroupedThem`.

**Cost.** None.
