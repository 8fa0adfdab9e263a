# A slip in a store's `racks` made its real rack safe

**Found by** a model-run test of the manual. With `racks: [r-1 r-2]`, both racks were called safe while the store served a guest.

**Cause.** Any rack that held no host was taken, in silence, for one that the store has to itself.

**Fix.** A rack of storage alone is declared in `own_racks`, and any other name that no host has is refused. The first fix refused only what
resembled a host's rack, which let a wrong number through with a warning. `RackNames` now only offers the name that was meant.

A site with no `evacuate` gets a warning, since the drains of a host or a hall do not rest on the name. For it, and for an inventory that an earlier
release logged, the leader takes such a store to stand in any rack of its hall.

**What no check can see.** Another host's rack is as good a name as the right one. A store whose server has an agent is still found by its address.

**Tests.** `SiteReaderTest.aStoresRack…`, and `ServedDisksTest.aStoreWhoseRackMatchesNothing…`.

**Cost.** Released sites with a rack of storage alone must rename that key.
