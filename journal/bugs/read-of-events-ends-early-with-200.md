# A read of events ended early, as a whole answer

**Found by** a model-run test of the connectors. A follower that lost the others sent a quarter of the events, with
status 200 and a well-ended body.

**Cause.** The loop stopped when the scheduler was no longer ready, and any failure ended the body normally.

**Fix.** A read goes on to the last event, which that scheduler already holds. A failure in mid-stream breaks the
connection off.

**Test.** `EventsIT.aReadThatHasBegunIsWholeThoughItsSchedulerLosesTheOthers`.

**Cost.** None.
