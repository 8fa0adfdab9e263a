# A brief pause abandoned a rolling drain

**Found by** a model-run test of the operator's tools. A `waves pause` of 8 s made `drain --when-empty` exit with 3. After the `resume`
the last host was emptied and never patched, and the drain read "done".

**Cause.** `WhenEmpty` ended on any `PAUSED`, which a drain also shows while the whole cluster is paused.

**Fix.** Only a pause of the drain itself ends the command, since that is how a failed program stops it, and how another machine takes it over.
No program starts under either pause. A script that counted on `waves pause` to end the command now waits.

**Test.** `DrainIT.theCommandThatRunsTheProgramWaitsThroughAPauseOfAllMoves`, which fails without the fix.
