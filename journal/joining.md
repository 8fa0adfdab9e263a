# Joining, renewing and the package

**The problem.** A roll-out to 990 hosts meant about 9,000 files placed by hand, every host's key was made on the operator's machine,
and all certificates ended on the same day, 825 days later, with no warning.

**The design.** Each scheduler has an intermediate authority of its own. An operator signs a token with their own key, as for a
browser. It names hosts and an end, and carries the cluster file and the root certificate, so a host trusts nobody on first use.
Any scheduler that can reach a majority checks it and certifies the key that the host has made.

| question | choice | the other way, and why not |
| --- | --- | --- |
| Who keeps an intermediate to agents? | Every peer's trust check: a chain of two must end in an agent. | X.509 name constraints need URIs with a host, and ours are opaque (`waves:agent:NAME`). They are still set, to keep browsers from believing it about DNS names. |
| One intermediate, or one each? | One each, revoked with its scheduler. | A shared one would let a stolen scheduler's disk make agents for ten years. |
| What of the agents that a revoked scheduler signed? | A scheduler renews every connected agent whose signer is no longer a member, and a replacement always comes before a revocation. | A certificate from every scheduler would also cover a host that is down in between, but the agent would have to guess which to show. Such a host joins again. |
| Are tokens logged, and used once? | No. A join can be repeated after a lost answer. | A log entry for each would make a failover part of joining. The price is that a token's holder can pose as any host that it names, until that host is revoked. |
| Can a renewal outrun a revocation? | No: a renewed certificate keeps the first one's time of issue, and a joined one has its token's. | With a new time, a scheduler that had not yet heard would have let the agent back in. |
| Who starts a renewal? | The scheduler, on the agent's open connection, for the key shown there. | A request over the API would need agents admitted to that port. The key is not changed; joining again does that. |
| Do schedulers renew themselves? | No. | That needs the root key on the cluster, or an intermediate that is good for schedulers. |

**What the clean machines showed.** `checks/roll-out` boots eight Debian containers with systemd. On its first run no agent could
use libvirt. The unit gave the service the group `libvirt`, but Debian guards the socket with polkit, which reads the user's groups
from `/etc/group`. Earlier trials had started libvirt by hand, without polkit. Joining now adds the user to the group.

**Capacity is not logged.** An agent describes its machine on each connection, and `survey --write-site` makes files of that. The
ledger then has one source of declared hosts, and an operator sees the figures before anything is planned on them.
