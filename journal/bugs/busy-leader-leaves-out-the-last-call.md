# A busy leader left out the last call, and guests waited for it

**Found by** a model-run evacuation of the whole hall on 13 machines, under two commands a second. Two guests stood for 485 and 492 ms, against a limit of 300, with no injected fault.

**Cause.** The leader's turns were taking 90 to 190 ms. The last call is left out where the round trip to a host is over 5% of the limit, and that figure was the quickest of the host's last few reports.
It is read from the trace that the leader's own lateness had raised it: both sources were `READY` within 20 ms of the stop, before the leader's next turn. They could then only wait for the log.

**Fix.** A host's figure is bounded by twice the least that its hall has shown in the last minute (`HallDistances`). A guest is also [not stopped while the leader is that late](../stalls-in-a-switchover.md).

**Cost.** Under such a leader the switchover is given up, and the copy is lost. A hall that becomes more distant keeps its last call for up to a minute.

**Test.** `StoppedGuestsTest.aBusyLeaderDoesNotPassForADistantOneThatHasNoTimeForTheLastCall`.
