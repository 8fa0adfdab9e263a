# After a drain within the hall, `needs` kept a VM off the host that it began on

Found by a model-run test of the core. The `move --back` was acknowledged, and blocked.

**Cause.** Only a move between halls recorded the host from which a VM is exempt.

**Fix.** The host that a move back is bound for is exempt too.

**Test.** `RankedRequestsTest.needsKeepNoVmOffTheHostThatADrainTookItFrom`.

**Cost.** None.
