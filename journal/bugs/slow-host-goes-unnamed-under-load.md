# A slow host goes unnamed on a loaded machine

**Open in part. Found by** [a test on crowded cores](host-that-carries-over-10-gbps-is-never-found-slow.md).

**Cause,** by reading. A host is named only if it carries 96% of its limit, so that a lossy path is not blamed on it. One that also stalls for 6% of the time never does.

**Tried.** With 90%, the test below passes, and so did the rest of `HostRateTest`, and eight cases of `BusyMachinesTest`. It was not run on lossy paths or real processes, where it could name sound hosts, so it was not kept.

**Fix.** The loss at the limit is now also judged against the loss at the full lease. A host that lost 70% of that may still lose about 10%, and one that lost under 27% is judged as before.
It has not been run on real lossy paths, and a host that stalls for longer still goes unnamed.

**Test.** `HostRateTest.soIsOneThatAlsoLosesALittleOfAnyLease`.
