# A move back that a boot had met undid a later drain

Found by a model-run test of the core. The guest was moved with no request.

**Cause.** Only a landing cleared the request, and it held again whenever the VM was on the same host.

**Fix.** Turning up where it was asked to be ends it too.

**Test.** `MovesBackTest.oneThatABootHasMetIsOver`.
