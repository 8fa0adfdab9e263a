# Two leaders had one store indexed, past its limit

**Found by** the simulator: cached 5000192, 5001494 and 5001848 read a store 10% to 13% past its `read_mb_s`.

**Cause.** An order to index is a lease, but kept neither rule of leases. It needed no proof, so a leader that could send but not hear renewed it while
its successor began the same work on other hosts. And the agent counted it from its arrival, so an order that a cut had held started a reading again.
An order to fetch an index could pass a link's budget in the same ways.

**Fix.** An order is sent after a proof, and names its start on the agent's clock. A host with no move sends no reports, so each `IndexState` shows that
clock. `IndexOrders` passes on only what is left of an order.

**Tests.** `IndexOrdersTest`, `ReferencesTest.aLeaderWithNoMajorityHasNoDiskRead`, and the first two seeds.

**Cost.** A reading begins one exchange later, and up to a few empty entries a second are logged while disks are being indexed.
