# `prepare --watch` gave up after 30 s with no leader

**Found by** a model-run test of the operator's tools.

**How it showed.** It exited with 1, though the preparation stood.

**Cause.** Its loop caught no failed read.

**Fix.** It rides them out as the other watches do, by `Watch.rideOut`.

**Test.** None in CI, since it takes an outage of over 30 s. It was tried on a lab with two of three schedulers down for 40 s.
