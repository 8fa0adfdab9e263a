# A process with 200 connections shut its host's agent out

**Found by** a model-run test of [the fix for proxies that no longer listen](proxy-that-no-longer-listens-leaves-rack-safe.md), which had caused it.

**How it showed.** The listing passed the limit of a frame, so the agent dropped its connection every second and its host was silent.

**Cause.** Each connection to a high port counted as one that may have been accepted, and led to all the others. Only guests' processes had been left out.

**Fix.** A process with over eight such ports is taken for a client. Ports inside and outside the kernel's range for clients are counted apart, so a proxy with many
backends is still found at an ordinary port. Forwards that would fill over half a frame are listed as unknown, whatever made them.

**Tests.** `ProxiesTest.aClientOfManyServersIsNotTakenForOne` and `HostForwardsTest.moreThanAListingCanHoldAreUnknown`. The case's script now exits with 0.
