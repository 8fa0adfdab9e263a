# A scheduler that had missed a replacement could not be vouched for

**Found by** a model-run test of the fixes to the log. Among five, one machine was down while another scheduler was
replaced. It booted beside two live members, and `--vouch` was refused for good, so there was no leader.

**Cause.** It counted the majority that must tell it of revocations by the members in its own old log.

**Fix.** Until its disk is cleared it counts by the best list that it has heard, as the restart rule does.

**Test.** `RecoveryIT.aRebootedReplicaCountsAMemberThatJoinedWhileItWasDown`.

**Cost.** None.
