# A scheduler that missed a replacement would not vote for the new member

**Found by** a model-run test of the log. Three of five were up on intact disks, and elected nobody.

**Cause.** Only the new member's log could win, and Ratis refuses a candidate that the voter's own log does not list.
Raft itself has no such rule.

**Fix.** `Newcomers` hands Ratis such a request, if its log is strictly better, as the voter's own. The stored vote for
itself keeps it from voting again in that term, and it does not stand in it. Only a term that is new to it is lent, so a
restart forgets nothing that matters.

**Test.** `FollowerIT.aMemberThatItHasNotHeardOfGetsItsOneVoteIfItsLogIsBetter`.

**Cost.** None.
