# A move back to a dropped host stayed in the wrong hall

**Found by** simulated trials that mix drains with changing files.

**How it showed.** A drain took a VM to another hall, and files dropped its old host. `move --back` then moved it within its new hall.

**Cause.** The old hall was looked up in the present files.

**Fix.** A dropped host's last hall counts, as it does for a return.

**Test.** `RankedRequestsTest.aMoveBackLeadsToTheHallOfAHostThatFilesHaveDropped`.

**Cost.** None is known.
