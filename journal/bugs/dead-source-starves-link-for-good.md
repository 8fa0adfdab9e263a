# A dead source's allowance shut a free link

**Found by** a model-run test of the links. On a budget of 0.7 Gbps nothing was sent for 400 s, and status blamed the
files.

**Cause.** The link made way for the stranded bytes to land within a quarter of a second, which took four times their
size from each second's room. Nothing told the operator.

**Fix.** That takes at most half the room, unless the bytes need more to fit in a whole second. Status names the silent
host and `resolve --host-off`. The allowance itself still never expires, since the budget depends on it.

**Test.** `LinkAccountTest.strandedBytesThatFitInASecondOfTheRoomLeaveSomeOfIt` and
`LinkLimitsTest.aDeadSourceLeavesRoomForOthersAndIsNamed`.

**Cost.** If those bytes do land in a small room, they can pass it for part of a second. Stranded bytes of a whole
second's room still shut the link, with the warning.

**The rule of half the room, reviewed.** The rates always leave a whole second's room for stranded bytes, less the usual
burst, so no second passes the room unless those bytes alone do, and nobody can recall them. Only the quarter second in
which they land can be fuller. `LinkAccountTest.strandedBytesAndASecondOfTheRatesFitInTheRoomAndItsUsualBurst` tries
every size against every room.

**Why the rest has no fix.** A silent source may be frozen, with its allowance in its kernel's buffers, and nothing that the leader hears tells that from a dead one.
Those bytes cross whenever it wakes or its cut heals. If they are a whole second of the budget, any other byte in that second breaks the budget, and no second is known to be
safe. So either the link waits or the promise goes. `LinkLimitsTest.aLinkWithLessRoomThanADeadSourceMayStillLandCarriesOthers` is expected to fail.
