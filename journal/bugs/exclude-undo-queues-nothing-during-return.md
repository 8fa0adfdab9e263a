# `exclude --undo` queued nothing during a return

Found by a model-run test of requests and later files. The VM stayed, and the hall was not emptied.

**Cause.** `evacuate` and `return` gave an excluded VM no request. `exclude --undo` guessed one from the named VM's
host. A return names no hosts.

**Fix.** An excluded VM gets its request like any other, and the exclusion only holds it back.

**Test.** `StandingRequestsTest.aVmThatIsIncludedDuringAReturnGoesHome`.

**Cost.** It is a rule of log format 3.
