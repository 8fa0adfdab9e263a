# A VM's store hid its second disk at another address

**Found by** a model-run test of the fixes for safe racks.

**How it showed.** A VM's row named the store of its root disk. Its data disk was on a filer with no agent, whose rack was called safe.

**Cause.** `StorageUsers` let the row's store account for every network disk, though that store had stated other addresses. It was a gap in [the fix for servers with no agent](server-with-no-agent-leaves-rack-safe.md), and no regression.

**Fix.** A store that states its addresses accounts for no other.

**Test.** `ServedDisksTest.aRowsStoreThatStatesItsAddressesAccountsForNoOther`.

**Cost.** If a store's `addresses` lack one that a guest uses, every empty rack is unknown until it is added.
