# Chatter that no file or sample shows stops a night

**Open. Found by** nights with no flow samples and no true traffic data ([chatter](../chatter.md)). The waiting VMs are
`blocked` with the remedy, and go on once samples, labels or data come.

**Why it stays.** Counters show how much chatter there is, but not whose. Any further move may crowd the tenants, and a
move back is as blind as a move on. Finding the order by trial would take a migration for each guess, and was not tried.
The guard for few samples still does not cover a plan made before any arrive.

**Test.** `RoomNightsTest.withNoDataAndNoLabelsItEmptiesTheHall`, expected to fail.
