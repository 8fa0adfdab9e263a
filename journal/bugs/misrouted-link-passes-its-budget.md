# A link passes its budget if routes send another's address over it

**Open. Found by** a model-run reading of the manual's assumptions. With both paths routed over one link of 40 Gbps, a simulated night filled it, under a budget of 28.

**Cause.** An agent chooses only an address. Routers beyond its host choose the link.

**No fix can keep every second.** Neither host can see the way that a packet took. Only the links' counters tell, after the bytes have crossed. They could end the breach later, but a link that counts less
than was leased looks the same as a stuck exporter, and the other link's excess the same as tenants. The leader takes it so: it keeps to the room that seems to be left, which can be above the budget.

**Test.** `LinkLimitsTest.aLinkKeepsItsBudgetThoughRoutes…` is expected to fail.
