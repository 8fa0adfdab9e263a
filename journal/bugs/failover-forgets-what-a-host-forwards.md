# A failover forgot what a silent host forwards

**Found by** a model-run reading, and shown in the simulator.

**How it showed.** With a proxy's agent down, its server's host was occupied under one leader and unknown under the next. If a store had the proxy's address,
the next leader called that rack safe.

**Cause.** Only the leader's memory had the forwards.

**Fix.** They are logged with their host, and stand until it lists again or is declared off. One that merely ends is not logged, since many come and go. So a
silent host may count with a forward that had ended, under either leader.

**Tests.** `ServedDisksTest.norIsItsRackSafeThoughAStoreHasTheSilentOnesAddress`, which fails without the fix. So does `aNewLeaderCallsNoHostEmptyThatASilentOneMayBeForwardingTo`,
which used to expect "unknown" and now expects "occupied".

**Cost.** A field in format 5, and an entry for each listing that has a new forward. Only a host's first 4,000 are logged.
