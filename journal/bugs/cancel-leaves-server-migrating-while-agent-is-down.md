# A cancelled server stayed `MIGRATING` while its source's agent was down

**Found by** a model-run test of the guards against Nova's late orders, which had brought it in. No release had it.

**Cause.** The leader had left every abort to the driver, which hears of a withdrawal only from the agent.

**Fix.** The leader again aborts a record that answered its request. A new leader aborts one that the schedulers' user made since the booking, between its hosts.

**Test.** `NovaTest.abortsOnceAndMendsWhatTheRollbackLeaves`, which that change had wrongly replaced by a weaker test.
