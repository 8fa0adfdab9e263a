# Side plans split a group, hid a block and lost a VM

**Found by** running the tests of `simulation` with `Replanner.VERY_LARGE_VMS` at 0, so that every scenario took the ways of a region.
Twelve cases failed, in the 61 classes that were run. Each of these four was then shown among 15,000 VMs.

| how it showed | cause | fix |
| --- | --- | --- |
| Two of a group of five crossed, and their chatter kept the rest from following | A side plan knows no traffic | A group that may be staged between halls waits for the main plan |
| A VM whose last host was cordoned was never shown as blocked | The main plan had no unit for it, so its side unit stayed in force | The main plan's finding of no room takes over too |
| A VM whose commit was reverted did not move again | Its host and goal were those that had last been handed out, so it was no new work | A revert asks for a side plan |
| After a failover, a night with under 1,000 VMs left had no forecast | The main plan stayed empty | Work between halls brings a main plan at once if that has none |

A main plan at once for all work between halls was not tried: in a hall with churn, one would always be under way, and status gives no forecast meanwhile.

**Two more cases** failed at 0:

- A talker in a side plan does not wait for its peers' disks (`SeedingTest`).
- A night that chatter had stopped moves one more VM after a survey that adds only labels, and is then blocked again (`RoomNightsTest`).
  The main plan's rest is not the cause, since minutes more change nothing. Nor did it help to outdate the main plan by each side unit between
  halls. The likely cause is that the changed rows get a side plan, whose first move ignores the labels and takes the last room.

A side plan now keeps only talkers whose chatter is under 1% of their paths' room, and none where the chatter guard needs the order kept.
The others wait for the main plan, which costs them its seconds.

**Tests.** `RegionNightsTest`.
