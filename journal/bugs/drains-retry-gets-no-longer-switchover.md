# A drain's second switchover got no more time than its first

**Fixed. Found by** reading.

**Cause.** A VM whose attempt has failed keeps less of its downtime limit in reserve at its next switchover. `Switchovers.needsLonger` looked for that failure in the evacuation's record,
and a drain's failures are in the drain's.

**Fix.** It reads the record that the attempt is part of. With a limit of 300 ms, a drained guest's second switchover had been given 157 ms, like its first.

**Test.** `StopGateNightTest.aSwitchoverIsGivenLongerOnceAnAttemptHasFailed`.
