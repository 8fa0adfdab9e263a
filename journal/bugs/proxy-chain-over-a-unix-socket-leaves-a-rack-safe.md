# A Unix socket in a chain of proxies hid the rack behind it

**Found by** a model-run test of the fixes for safe racks.

**How it showed.** A guest's local `qemu-nbd` reached a tunnel over a Unix socket. The rack at the tunnel's end was called safe. One run showed the same for a proxy whose child process dials.

**Cause.** `Proxies.behind` followed only TCP connections. It was a gap in [the fix for servers with no agent](server-with-no-agent-leaves-rack-safe.md), and no regression.

**Fix.** It follows named Unix sockets too, except the system's own, such as D-Bus's. It also follows a server's descendants.

**Test.** `ProxiesTest.aHopMayBeAUnixSocketOrTheHostsOwnAddress`. `aProxyMayDialFromAChild` has a made-up table; the real case was not run again.

**Cost.** Every machine that the next process has dialled counts, even if it serves no disk.
