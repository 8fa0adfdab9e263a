# `cancel --all` let an open drain fill a safe rack

Found by a model-run test of suspected faults. A group that a drain had split went on through the cancel, into a rack that
`evacuate --rack` had emptied.

**Cause.** The cancel ended the scopes, and a drain could fill whatever no scope had at that moment.

**Fix.** The hosts that are empty when a scope ends stay closed to open drains. So it is for `drain --end evacuation`.

**Test.** `DrainReachTest.aRackThatTheEvacuationEmptiedStaysSafeOnceThatIsOver`.

**Cost.** A drain that is resumed may be blocked until those hosts are opened.
