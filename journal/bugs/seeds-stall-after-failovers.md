# Seeds stood still while leaders kept changing

Fixed. In `checks/promises --scenario disks`, seed 2, two seeds were `WAITING` for 105 s on idle links. A scheduler failed about every 7 s.

A new leader closes each lease that the log holds for a seed, and opens another only once the source has answered an order with no lanes.
A source that had no lanes already saw nothing new in that order, and answered with its idle report, 10 s later. No leader lasted so long.

The source now answers at once an order that finds it unleased, and reports at the usual pace while it has an order.
`SeedingTest.seedsGoOnThoughNoLeaderLastsTenSeconds` failed before that, with 2.6 s between its first two failovers.
