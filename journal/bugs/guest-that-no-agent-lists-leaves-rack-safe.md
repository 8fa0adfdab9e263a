# A guest that no agent lists leaves its rack safe

**Open. Found by** reading the promise's assumptions.

**How it shows.** A guest has no row, and runs on a host that has neither a row nor an agent, or is no QEMU that its host's agent sees. Its rack is called safe.

**Why there is no fix.** The files, the log and every message are then the same as for a rack that is really empty. So an answer that is not "safe" here is never "safe" anywhere.
Any trace does count: a row for the guest or its host, or an agent that has joined once. In the simulator, a host with no row whose agent joined and died at once kept the rack unknown.

**Test.** `ServedDisksTest.aGuestCountsThoughItHasNoRowAndNoAgentListsIt` is expected to fail.
