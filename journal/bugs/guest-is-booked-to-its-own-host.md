# A guest was booked to its own host for ever, and its group's bookings never settled

**Found by** the simulator, with the cloud seeds 5000739 and 5000847 of de4e641b. A group turned back, and was due to set out again at its last commit.

**Cause.** The next plan was begun while that member's booking was still open, and so held the guest on the booking's destination, which was now its own
host. The dispatcher also pinned it there. The ledger dropped each booking to that host, and the others waited for it.

**Fix.** A plan ignores a booking that its VM has already followed, and no VM is pinned to the host from which its plan takes it. The second change alone
mended neither seed, and the first alone only 5000847. With both, the two seeds pass at de4e641b.

**Test.** `BookingsTest.aGuestThatIsPlannedAgainBeforeItsBookingHasLandedIsNotSentToItsOwnHost`, and
`PlacementTest.theLandingOfAnEarlierMoveLeavesAVmItsDestination`.
