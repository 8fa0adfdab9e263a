# A proxy that no longer listens leaves a rack safe

**Open. Found by** a model-run test of [the fix for hosts that forward](server-with-no-agent-leaves-rack-safe.md). The code before it shows this too.

**How it showed.** Behind `socat` without `fork` on another host, a disk server's rack was safe, and its program ran.

**Cause.** `Proxies.served` knows a server by its listener.

No fix was tried, and it has no test yet.
