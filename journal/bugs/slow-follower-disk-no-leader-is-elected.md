# One slow disk among the survivors prevented any election

**Found by** a model-run test of the log. With syncs of 1 s on the only other voter, no leader was elected in 75 s.

**Cause.** The wait for a vote doubles only when a scheduler stands again of its own accord. That needs the voter to
give up on its candidate, and Ratis reports no silence for a follower that has no leader.

**Fix.** `Intake` notes when it last gave a vote or took an append, and that is the silence when Ratis has none.

**Test.** `FollowerIT.aVoterGivesUpOnACandidateThatIsNotHeardOfAgain`.

**Cost.** None. A vote still has 4 s at most.
