# An offer that the log had forgotten never ended, and nothing said so

**Found by** wiping every scheduler in a copy, and just after a resume.

**Cause.** An agent with no bookings looked at its offers once. One that could not be ended at that moment stayed. And nothing
compared Nova's host with the guest's, except under a booking.

**Fix.** The agent looks until no such offer is left. The cloud's rows name each guest's host, and status warns of one that stays wrong.

**Test.** `BookingKeeperTest` and `MisplacedGuestsTest`.

**Shared storage.** An offer that an attempt held still waited for an operator if its guest no longer ran at the source, since only the lost log knew of the commit.
But the commit need not be known. A guest that runs at the destination, on the same disks, has outdated the source's memory however it came there. So the agent marks such an offer,
and the driver asks the destination. If the guest runs there, it drops the stopped copy and lets Nova record the landing. `checks/nova forgotten-offer` and `HostOffersTest` show it.

**Still open.** That proof fails with local disks. What is left on the hosts is the same after a commit as after an abort and a boot by hand at the destination, and Nova
would delete the source's disks. It also fails if the guest runs nowhere. An operator must then mark the offer, and the manual's steps were tried.
`checks/nova --local forgotten-disks` expects that to show, and requires that the source's disk stays.
