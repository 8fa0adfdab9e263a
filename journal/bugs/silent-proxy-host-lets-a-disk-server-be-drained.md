# A silent proxy host let a disk's server be drained

**Found by** a model-run test of the fix for proxies. A guest became a proxy's first client while that host's agent was stopped, and `--when-empty` ran for the disk's server.

**Cause.** `Forwards.hasHeard` stayed true after a disconnect, so the host's old, empty list stood.

**Fix.** A disconnected host counts as unheard, as it does after a failover. Drains then wait for it while some disk's server is unaccounted for.

**Test.** `ServedDisksTest.norIsASilentHostKnownToForwardNothingNew`. It fails without the fix, and the case's script exits with 0 on real processes.
