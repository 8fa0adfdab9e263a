# A host that joined a rack to empty kept a VM that had once moved back

**Found by** a model-run test of the fixes to the ledger. A VM had moved out and back in a practice. Files then put its
host in a rack that `evacuate` had since named, and it stayed.

**Cause.** [The fix](rack-evacuation-misses-later-host.md) asked only for VMs with no request, and a move back that was
met is still one.

**Fix.** A move back from before that rack's `evacuate` gives way. A VM that was cancelled stays so, and status lists
it.

**Test.** `StandingRequestsTest.aHostThatJoinsARackToEmptyKeepsOnlyAVmThatWasAskedBackSince`.

**Cost.** None.
