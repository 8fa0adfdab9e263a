# A group that the round trip ruled out was copied in vain

**Found by** seed 72921 of `bench/faults`. A group of ten sent 30 GB at each retry, though one member's pause limit was too short for the
round trip.

**Cause.** Only that member's own attempt was judged against the round trip. Members begin one after another, and it came last.

**Fix.** The dispatcher puts a group back as soon as the measured round trip rules out any member, whether or not it has begun.

**Test.** `LongPathTest.aGroupIsGivenUpAsSoonAsTheRoundTripRulesOutAMemberThatHasYetToBegin` sent 80 GB before, and allows 7.

**Cost.** One comparison for each member in each review.
