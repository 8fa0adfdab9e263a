# `exclude --undo` depended on the member that it named

Found by a model-run test of the command line. A group with members in two racks was queued for one name, and not for
another.

**Cause.** `evacuate` and `return` gave an excluded VM no request. `exclude --undo` guessed one from the named VM's
host.

**Fix.** An excluded VM gets its request like any other, and the exclusion only holds it back.

**Test.** `StandingRequestsTest.anyMemberIncludesItsGroupInARacksEvacuation`.

**Cost.** It is a rule of log format 3.
