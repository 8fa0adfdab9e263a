# A rack was called safe, and then its agent started a guest in it

**Found by** a model-run test of the libvirt driver. A host booted with a guest's autostart withheld. Its agent listed no guests, the rack
was safe for about 6 s, and then the agent started the guest on the leader's word.

**Cause.** Nothing ordered that start before the first listing, and the listing did not tell of it.

**Fix.** [No agent starts a guest](blind-host-counts-as-empty.md), so no start is owed. That file has the cost.

**Test.** `LibvirtDriverIT.aCopyThatWasEndedByHandGetsItsAutostartBackOnlyWhereItRunsAndBelongs`.
