# A region loses too much link time when its leader is frozen

**Found by** `bench/ten-times --region`. On [separate machines](../region-across-machines.md) a freeze of 5 s cost 23 s in one run, and over 43 in another.
On one machine it cost 32 s. No command was lost.

**Cause.** In that last run a follower was elected within a second, and led only 20 s later. It had restarted half a minute before, and was still replaying its log.
The benchmark always restarts the followers just before the freeze, which fits the earlier runs too. Their logs are gone.

**Wrong guesses.** That the agents' handshakes with the woken leader starved the new one, or that its machine was short of time. A killed leader cost little
only because that fault comes later, when the replay is over.

**Fix.** A replica with over 1,000 committed entries to apply stands after the others, as one with a slow disk does. If all are replaying, the election
waits for two more spans of patience, during which they replay.

**Test.** `FollowerIT.aReplicaWithMuchToReplayLetsOthersStandFirst`.

**A second fix.** If the replaying replica's log is the longer, Raft lets nobody else win. But the winner passes its log on while it replays. So after half a second it steps down if a follower has applied all of that log,
and stands last for 5 s. In `ReplicatedLogIT.aLongReplayOfTheLongestLogDoesNotLeaveTheClusterWithoutALeader` the other led about a second after the first election. This was not timed at a region's size.
