# A silent proxy's host lets a disk's server be drained

**Open. Found by** a model-run test of [the fix for hosts that forward](server-with-no-agent-leaves-rack-safe.md). The code before it shows this too.

**How it showed.** A guest booted through a proxy whose host's agent was stopped. The program ran on the disk's server, though `waves racks` said unknown.

**Cause.** `Forwards.hasHeard` stays true after a host has disconnected.

No fix was tried, and it has no test yet.
