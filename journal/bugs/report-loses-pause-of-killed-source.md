# The report gave 28 ms for a pause of 12 s

**Found by** a model-run test of reports against the hypervisors' records. The source's agent was killed during the
pause, and the row had only the next attempt's.

**Cause.** The next agent settled the attempt with a pause of 0.

**Fix.** Unless the leader knows that the guest was never stopped, the settling says that a pause was not timed. The
cell is then empty, and `unmeasured` says why. The time from the order to the settling was not used: the dead agent may
have resumed the guest long before.

**Test.** `TrueStatusTest.aPauseThatOutlastedItsSourceIsNotReportedAsAShortOne`.

**Cost.** A flag in format 3. `pause_s` can be null in the API.
