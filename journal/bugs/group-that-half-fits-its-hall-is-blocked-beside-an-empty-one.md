# A group that half fitted its hall was blocked beside an empty one

**Found by** a model-run test of the ledger's fixes.

**How it showed.** One member of a drained pair took its hall's last room. The other stayed blocked, though the drain's other hall was empty.

**Cause.** `FullHalls` judged each member alone, and not again once the first had taken the room. [The fix for full halls](drain-blocks-a-group-though-its-other-hall-has-room.md) had this gap. It was no regression.

**Fix.** It judges again after each landing. A group whose only room at home is on a silent host still waits.

**Test.** `RankedRequestsTest.aGroupLeavesItsHallOnceAMateHasTakenTheLastRoomThere`. `AbsentVmsTest.aGroupGoesToItsDrainsOtherHallIfItsOnlyRoomAtHomeIsSilent` is expected to fail.

**Cost.** The first member moves twice.
