# A host was called empty while the cloud could not be read

**Found by** a model-run test of the OpenStack connector. After a change of the schedulers' password, a drain's program ran on an enabled host where Nova was building.

**Cause.** The last logged rows counted as current, and nothing asked whether the host had been disabled.

**Fix.** `CloudWitness` says unknown unless this leader has an answer of the last 15 s. [The design](../nova-late-orders.md) has the cost.

**Test.** `BookingsTest.aRackIsSafeOnlyWhileTheControlPlaneSaysSo`, and `VacancyProofsTest`.
