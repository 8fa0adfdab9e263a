# A host is called empty though nothing keeps Nova's late builds off it

**Found by** model-run readings of [the guard](../nova-late-orders.md). On a real cloud, Nova built on an "empty" host that an administrator had disabled.

**Cause.** The driver obeyed only the leader's own reason, and the leader took each driver for one that obeys.

**Fix.** The driver refuses builds, unshelvings and resizes under any reason but that of a drain under way. It declares that by a trait in
Placement, without which the host is empty only while it is off. A first version refused every arrival, and a model-run test showed that it
also refused an administrator's forced migration.

**What remains.** Under somebody else's reason, a live migration or an evacuation is let in. Those keep no spare hosts, so one comes late only
if it is forced, or Nova's scheduler stalls between its choice and its claim. No test shows that.

**Tests.** `checks/nova disabled-claim`, which failed before, and `VacanciesTest.aHostWithAnOldDriverIsEmptyOnlyWhileItIsOff`.

**Cost.** A build whose only host is disabled before its claim fails. Each look at an empty host takes one more request.
