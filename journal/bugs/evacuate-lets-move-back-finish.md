# `evacuate` let an earlier move back fill the hall

Found by a model-run test of requests and later files. The guest landed, and was never queued.

**Cause.** `evacuate` took only the VMs that were in the hall then.

**Fix.** It also takes those that are asked back: all of them for the whole hall, and otherwise those whose own host or
present destination it empties.

**Test.** `StandingRequestsTest.anEvacuationCallsOffAnEarlierMoveBack`.

**Cost.** It is a rule of log format 3.
