# A busy guest stays on a slow destination beside a sound one

**Open for groups. Found by** a model-run test of slow hosts, and repeated in a lab and in the simulator. A guest that wrote 500 MB/s, and might not be throttled, was sent to a host with a quarter of its speed. After 139 s it was blocked for
"dips or busy spells", and it stayed so. With the other host slow instead, it moved in under 10 s.

**Causes.**

- `Convergence.outlast` starts a group again if it would converge on faster hosts. It asks `ClusterView.fits`, which is false for every host while the VM has a live attempt. So that never happens.
- Once nothing is copied for 5 s, every host's limit lapses. A lone guest is thus tried and parked in turn, and never waits the 20 s after which that question is asked.

**Tried.** The question was asked at the second parking on a limited host, of any host whose agent answers. Guests of 4 and 32 GiB then reached the sound host. But where both hosts were slow, the guest was sent to the same one again and again, failed 13 times,
and had not moved 200 s after the other had recovered. So it was not kept. A fix needs the ledger to say where a VM would fit once its attempt is over, and a memory of the hosts that were too slow for it.

**Fix.** `SlowDestinations` ends a lone guest's attempt at its second parking on a limited host. It asks the plan's books whether another host has room, and remembers the hosts that the VM has left.
A VM leaves two at most, so it settles down where all are slow. A group's members are not moved, since its parking does not say whose destination is at fault.

**Tests.** `LinkLimitsTest.aBusyGuestLeavesASlowDestination…`. The one after it holds a like recovery.
