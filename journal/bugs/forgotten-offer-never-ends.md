# An offer that the log had forgotten never ended, and nothing said so

**Found by** wiping every scheduler in a copy, and just after a resume.

**Cause.** An agent with no bookings looked at its offers once. One that could not be ended at that moment stayed. And nothing
compared Nova's host with the guest's, except under a booking.

**Fix.** The agent looks until no such offer is left. The cloud's rows name each guest's host, and status warns of one that stays wrong.

**Test.** `BookingKeeperTest` and `MisplacedGuestsTest`.

**Open.** Only the lost log knew of the commit, so an operator must mark that offer as landed. The manual's steps were tried.

No fix was built. What is left on the hosts is the same after a commit as after an abort and a boot by hand at the destination, so to mark the offer would be a guess, on which Nova
deletes the source's disks. No test is expected to fail for it.
