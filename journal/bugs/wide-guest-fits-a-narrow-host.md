# A guest of 16 vCPUs fitted a host of 4 cores

**Found by** a model-run test. With `vcpus_per_core: 4`, the only destination with memory for the guest had 4 cores, and the plan said "Fits".

**Cause.** `HostCapacity` compared only the sum of vCPUs.

**Fix.** A destination must have as many cores as the guest has vCPUs. A guest that already runs on fewer needs only as many as it has, or a hall of equal hosts could never move it,
and one that is asked back needs no more than its home has. The audit's search for a host that a blocked VM could have had follows the same rule.

The width is a field of its own, `Host.mostVcpus`, because `cores` is cut to the room that seeds and the cloud leave. It is no `Constraint`, since the ledger admits by those and
a constraint sees only the destination.

**Tests.** `PlacementTest.aGuestGetsNoHostWithFewerCoresThanItHasVcpus` and `aGuestThatAlreadyHasFewerCoresThanVcpusNeedsNoMoreThanItHas`.

**Cost.** Small generated sites often gave a 4-vCPU guest a destination of one core, and some of those no longer fit. Nine stored halls of `TrueFitTest` and `PlacementTest`'s planted halls were of that kind.
They now have four times the cores and `vcpus_per_core: 1`, which is the same packing problem.
