# New files let an open drain fill a safe rack

Found by a model-run test of drains. Files that added a target hall, or a host of the safe rack, were followed by a move into it.

**Cause.** Other halls ended the scopes that shielded the rack. Added hosts were cordoned only against moves back.

**Fix.** The emptied hosts stay closed to open drains, and a host that is added to a closed rack comes cordoned.

**Test.** `DrainReachTest.aRackThatTheEvacuationEmptiedStaysSafeOnceThatIsOver` and
`DrainReachTest.aHostThatFilesAddToASafeRackComesCordoned`.

**Cost.** Such a host needs `cordon --undo`.
