# Nova's own migration passes a link's budget

**Open. Found by** reading the promise's assumptions, and shown on a real cloud.

**Cause.** A migration that `waves` did not ask for goes from QEMU to QEMU, and takes no lease. It can pass the budget alone, so nothing that `waves` holds back makes up for it.

**Why there is no fix.** Only the driver stands in its way, and it knows no halls. It could refuse or slow every such migration, but the released manual says that they take
Nova's own path, and clouds rely on that within a hall and while the schedulers are down. To have the leader take them over would be a new feature. Neither was built.
Where a link has counters, those bytes count as tenants', so `waves` yields to them.

**Test.** `checks/nova foreign-budget` expects it to show.
