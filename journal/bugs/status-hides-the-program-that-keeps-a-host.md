# Status hid a host that an ended drain's program kept

**Found by** a model-run test of the operator's tools. A VM that needed the host was told to add hosts.

**Cause.** Status left out every ended drain, and the advice knew only cordons.

**Fix.** A drain stays in status while its program keeps a host, and a blocked VM names a drained host that could hold it.

**Test.** `KnownToTheLeaderTest.statusHasAnEndedDrain…`.

**Cost.** None.
