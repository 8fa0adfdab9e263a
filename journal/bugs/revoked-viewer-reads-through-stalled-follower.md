# A stalled follower fetched fresh data for a revoked viewer

**Found by** a model-run test of the API. A follower with a hung disk never applied the revocation, and went on passing
that viewer the leader's answers.

**Cause.** The follower judged the caller by its own list, and asked the leader in its own name.

**Fix.** It names the caller to the leader, which checks its list again once the answer is ready, when it has applied
all that committed before. The stalled follower also learns the list from its polls.

**Test.** `ReplicasIT.theLeaderJudgesTheCallerForWhomAFollowerReads`, and the wiped scheduler in
`aSchedulerWithNoLeaderKeepsARevokedOperatorOut`.

**Cost.** One header between schedulers. A follower that is cut off from all polls still serves its own health and
process metrics by its last list.
