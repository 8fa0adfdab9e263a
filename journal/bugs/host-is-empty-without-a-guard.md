# A host is called empty though nothing keeps Nova's late builds off it

**Found by** model-run readings of [the guard](../nova-late-orders.md). On a real cloud, Nova built on an "empty" host that an administrator had disabled.

**Cause.** The driver obeyed only the leader's own reason, and the leader took each driver for one that obeys.

**Fix.** The driver refuses builds, unshelvings and resizes under any reason but that of a drain under way. It declares that by a trait in
Placement, without which the host is empty only while it is off. A first version refused every arrival, and a model-run test showed that it
also refused an administrator's forced migration.

That left forced and late moves, and on a real cloud a forced one landed on a host that was called empty. The leader now adds its mark to the other's reason, and
takes it off when it gives the host back. A host that no request empties gets no mark, so it is not called empty. One that is enabled within seconds of that write may be disabled again.
`checks/nova forced-move` checks both the refusal and the administrator's freedom afterwards. Its first version passed on the old code, as the drain moved the guest on.

**Tests.** `checks/nova disabled-claim`, which failed before, and `VacancyProofsTest.aHostWithAnOldDriverIsEmptyOnlyWhileItIsOff`.

**Cost.** A build whose only host is disabled before its claim fails. Each look at an empty host takes one more request.
