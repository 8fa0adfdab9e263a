# A store's rack was safe though a guest of it had been booted on a silent host

**Found by** `bench/faults --mixed 9400040`, at 42c4237a.

**How it showed.** A guest with a disk on a rack's store was deleted, and the rack became safe. The halls were cut apart, and a tenant booted the guest in another hall. The rack stayed safe until the cut ended.

**Cause.** A silent host's guests count as they were last listed. Nothing counted those that it might have started since.

**Fix.** Every store is unknown while a host that takes guests is silent, if its agent has ever joined. `resolve --host-off` or a cordon ends that.

**Left open at first.** A host that is cordoned, out for a drain or in the emptied hall does not count. Those are silent by design, and with them the first rack to lose power would make the others unknown,
wherever a store stands in the whole hall. Nor does a host count in the 5 s for which a cut connection still stands, or while only its hypervisor hangs.

A model-run test of racks then showed the same, on real processes, for a host with an agent that serves a disk over NBD. The same rule was tried for hosts, in `ofHost`, and mends its test.
It was not kept. Every agent lists addresses at which it may serve, so one silent host anywhere made every rack unknown and kept every drain from ending. It also failed a test that holds unrelated racks safe.
A fix that can be borne needs each agent to list the connections that its host has accepted, so that only a host which a silent one has dialled is in doubt. That was not tried.

**Tests.** `UnheardHostsTest.aStoreIsNotSafeOnce…` and `itIsSafeThough…`.

**Cost.** One dead host of a target hall keeps the racks of stores unknown until the operator acts.

**Fixed since** by [fresh evidence from every host](../fresh-evidence.md). `UnheardHostsTest.norOnceItIsBootedOnACordonedOne`, `norForAReadJustAfter…` and `ServedDisksTest.soDoesOneThatIsBooted…` fail without it.
