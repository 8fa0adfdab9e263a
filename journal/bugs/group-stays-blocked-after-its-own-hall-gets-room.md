# A drained group stayed blocked after its own hall got room

**Found by** a model-run test of the ledger's fixes.

**How it showed.** Neither of its drain's halls had room. A move then freed a host in its own, but it stayed blocked until some unrelated command came.

**Cause.** `FullHalls` judged only after a command or a finding, and room is freed by a landing or a census. [The fix for full halls](drain-blocks-a-group-though-its-other-hall-has-room.md) brought it in.

**Fix.** It judges after landings and churn too.

**Test.** `RankedRequestsTest.aGroupStaysInItsHallOnceAGuestHasLeftRoomThere`. The case in which the other hall's link has no budget was not run again.

**Cost.** More of the log's entries pay for that review. It was not measured.
