# A rebooted host was called empty just before Nova booted its guests again

**Found by** a model-run test of the OpenStack connector. The host's agent ran before its nova-compute did.

**Cause.** Servers that Nova had running on a host counted only while its nova-compute was up, so that a dead host could be called empty.

**Fix.** They count unless the operator has also declared the host off.

**Test.** `VacancyProofsTest.aServerThatNovaWouldBootAgainCountsUnlessItsHostIsOff`.
