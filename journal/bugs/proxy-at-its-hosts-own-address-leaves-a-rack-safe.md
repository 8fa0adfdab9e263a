# A proxy at its host's own address hid the rack behind it

**Found by** a model-run test of the fixes for safe racks.

**How it showed.** A guest dialled its own host's address, where `socat` passed its disk on to another host. That host's rack was called safe, and the guest's reads failed when the server ended.

**Cause.** `Proxies.isLocal` knew only loopback, the wildcard and sockets' paths. It was a gap in [the fix for servers with no agent](server-with-no-agent-leaves-rack-safe.md), and no regression.

**Fix.** The host's own addresses are followed too, at each hop.

**Test.** `ProxiesTest.aHopMayBeAUnixSocketOrTheHostsOwnAddress`.

**Cost.** If the agent cannot see the process at such an address, only that host counts, since the server may be the kernel.
