# A drain that was in time turned late when a guest was booted on its host

**Found by** a model-run test of the operator's tools.

**Cause.** Its end was the later of its hosts' first being empty and its last switchover.

**Fix.** Once every host has been found empty, that time alone is its end.

**Test.** `EmptiedHostsTest.aGuestThatIsBootedAfterTheDeadlineMakesNoDrainLate`. **Cost.** None.
