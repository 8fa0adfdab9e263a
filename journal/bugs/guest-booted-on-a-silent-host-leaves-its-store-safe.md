# A store's rack was safe though a guest of it had been booted on a silent host

**Found by** `bench/faults --mixed 9400040`, at 42c4237a.

**How it showed.** A guest with a disk on a rack's store was deleted, and the rack became safe. The halls were cut apart, and a tenant booted the guest in another hall. The rack stayed safe until the cut ended.

**Cause.** A silent host's guests count as they were last listed. Nothing counted those that it might have started since.

**Fix.** Every store is unknown while a host that takes guests is silent, if its agent has ever joined. `resolve --host-off` or a cordon ends that.

**Still open.** A host that is cordoned, out for a drain or in the emptied hall does not count. Those are silent by design, and with them the first rack to lose power would make the others unknown,
wherever a store stands in the whole hall. Nor does a host count in the 5 s for which a cut connection still stands.

**Tests.** `UnheardHostsTest.aStoreIsNotSafeOnce…` and `itIsSafeThough…`. `norOnceItIsBootedOnACordonedOne` is expected to fail.

**Cost.** One dead host of a target hall keeps the racks of stores unknown until the operator acts.
