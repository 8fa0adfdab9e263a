# A guest was stopped for a switchover that could not be in time

**Found by** seed 70079 of `bench/faults`, at 01573503.

**Seen.**

1. vm-00001 may pause for 100 ms, and the round trip is 49 ms. It is rightly blocked, but admitted again at 56.6 s.
   `Leases.roundTripS` is then 0, since no figure has settled.
2. At 58.058 s `Switchovers.orderUnit` works out that the final copy may take **-34 ms**. `isFitToStop` takes a lead of
   59 MB from the 12 MB that are left. As -47 MB is less than -34 ms at 1.25 GB/s, the guest counts as fit.
3. It stops at 58.084 s. At 58.114 s a follower, one of the three of five schedulers in the leader's hall, is cut off.
4. The leader aborts at 58.129 s, and that takes 53 ms to commit. The source has become `READY` meanwhile, so it waits.
   The guest resumes at the source after 124 ms.

The VM is stopped in vain five more times that night, for 73 to 76 ms each. At the first of those the abort takes
4 ms to commit. Two other VMs are stopped with a negative time too.

**Inferred.** Without that follower the majority lay across the halls, which added a round trip to the commit.

**Cause.** `Switchovers.isFitToStop` compares two negative numbers. The other guard, in `abortIfBroken`, needs a settled
round trip, which a small guest can outrun after a failover or after `RoundTrip.age`.

**Harm.** A guest that status calls blocked is paused again and again for nothing. One slow commit then takes it past
its limit, on a fault that the promise does not list. No data is lost.

**Fix.** `Switchovers.orderUnit` stops no unit that has no time for a final copy.

**Test.** `HopelessStopTest`, which runs the seed. A later change can shift a seed, so a scripted night would be better.

**Cost.** None was measured. A review saw a band of round trips, about 82 to 96 ms for a limit of 300 ms with the leader in
the destination hall, in which `Switchovers` neither stops such a guest nor aborts its attempt. That held before for a guest with no
lead. Whether anything else ends the attempt was not checked.
