# A proxy that no longer listens left a rack safe

**Found by** a model-run test of [the fix for hosts that forward](server-with-no-agent-leaves-rack-safe.md).

**How it showed.** Behind `socat` without `fork` on another host, a disk server's rack was safe, and its program ran.

**Cause.** `Proxies.served` knew a server only by its listener.

**Fix.** A connection also counts as accepted if its own port is not one that this kernel gives to clients, or its far port looks like a client's.
Guests' processes are left out of that rule. The case's script now exits with 0.

**Left open at first.** A proxy on port 50000 whose client dials from port 800 looks just like a client, as does one with [over eight such ports](many-client-connections-shut-a-hosts-agent-out.md). The kernel's table does not say which end dialled.

| considered | why not |
| --- | --- |
| Take every connection for either | Each of a process's connections would lead to every other: 90,000 pairs for one client of 300 Ceph OSDs |
| `bytes_acked`, which counts the SYN only at the end that dialled | It is exact only while nothing is in flight, so a busy proxy would be missed now and then |
| Have the leader tell each agent which of its ports guests dial | It is sound, but every verdict would have to wait for one more round of listings. It was not built |

**Tests.** `ProxiesTest.soDoesOneThatHasClosedItsListener`, which fails without the fix.

**Cost.** A process that dials high ports is listed as forwarding between them. No guest dials those entries, so they change no verdict.

**Fixed since.** The leader [doubts each dialled port at which the agent has found no server](../fresh-evidence.md#a-disk-server-must-be-shown-to-end-somewhere) (`ServedDisksTest.noRackIsSafeWhileGuestsDialAPort…`).
