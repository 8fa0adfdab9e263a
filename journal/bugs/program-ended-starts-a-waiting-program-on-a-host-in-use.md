# `--program-ended` started a waiting program on a host that was back in use

**Found by** a model-run test of [the fix](program-ended-does-not-let-the-program-run-again.md) that had brought it in.

**Cause.** A run got the cluster's leave first, and then waited for the host's lock. The operator's word ended that leave and the wait at once.

**Fix.** A run takes both locks before it asks, and never waits with leave. The command tries again at each poll.

**Test.** `LocalRunTest.noRunAsksForLeaveWhileOneThatTheClusterHasForgottenHasItsHost`. **Cost.** None.
