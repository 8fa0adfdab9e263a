# A slow host goes unnamed on a loaded machine

**Open. Found by** [a test on crowded cores](host-that-carries-over-10-gbps-is-never-found-slow.md).

**Cause,** by reading. A host is named only if it carries 96% of its limit, so that a lossy path is not blamed on it. One that also stalls for 6% of the time never does.

**Tried.** With 90%, the test below passes, and so did the rest of `HostRateTest`, and eight cases of `BusyMachinesTest`. It was not run on lossy paths or real processes, where it could name sound hosts, so it was not kept.
That is the next thing to try, though it only moves the threshold.

**Test.** `HostRateTest.soIsOneThatAlsoLosesALittleOfAnyLease` is expected to fail.
