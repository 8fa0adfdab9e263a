# A disk's server that no agent knew left its rack safe

**Found by** reading the code.

**How it showed.** A rack was safe while it served a disk from a machine with no agent, through a proxy on the guest's host, or at a floating
address, and no `store` said so.

**Cause.** An address that no host claimed counted as standing nowhere, and a local server as serving nothing.

**Fix.** Each address must now be placed: by a listed host whose agent answers, by a store's `addresses`, or by a store that accounts for all of
the guest's files. Until then every empty rack is unknown, as is a drain of a rack or a hall, and `survey` says so beforehand. `hall: elsewhere`
declares a filer that is in no hall, so one line makes such a site green.

| case | now |
| --- | --- |
| no agent | Unknown until it is declared. A Fibre Channel target counts too, by its node's name. That was tested on a made-up sysfs only. |
| a local proxy | The agent finds the process that holds the connection, and lists every machine that it has dialled, through any chain. If it may not see the process, every empty rack is unknown. |
| a floating address | A silent host no longer vouches for its addresses, and an agent lists again within 2 s of a change in them. |
| a silent host's stray | Its storage is logged. |

A model-run test of this fix found two hops that it lost: a proxy that is dialled at its host's own address, and a Unix socket in mid-chain. Both are now followed.
It also found three more faults, each now fixed:

- A server that could not be followed, as in a container, blocked every single host's drain. That was new. A socket is now known by its file's inode, and a server that still cannot be followed holds up only racks.
- A proxy that turned to another server was believed for a minute. One at a loopback address or a socket is now followed for each listing. So is one at its host's own address.
- A row's store accounted for a disk at an address that was not among its own.

A note beside "safe", as for a host that is declared off, was rejected: scripts go by the state.

**Hosts that forward.** Each agent lists what its host's servers have dialled or have open, by port, and the leader follows that from each guest's files.
Addresses alone would have tied every disk to whatever an ssh session dials. No host is called empty while a silent one
could be the forwarder, and the lists [are logged](failover-forgets-what-a-host-forwards.md). Another user's proxy is followed by the cgroup of its service or login, which the kernel tells anybody. A host's link-local addresses now count as its own.
All this was tested on made-up tables and in the simulator only. Each listing runs `ss` once more.

**Left open at first.** That attempt sees nothing of a kernel's NAT or re-export, which has no process, or of two processes that a pipe joins. Following pipes would take in whatever
shares a server's log.

Nor does the agent see which files another user's process has open, so it misses a remote file that one exports again. The kernel shows those only with `CAP_SYS_PTRACE`, with which
the agent could take over any process. To count every remote mount instead would keep a filer occupied for good by any host that has both a disk server and a mounted home.


A local server that cannot be followed still holds up no single host's drain. To let it was tried, as told above, and blocked every drain of a site with one such guest.
A login's tunnel is now followed too, which leaves the processes that have no cgroup of their own, and containers' networks.

**Tests.** `ServedDisksTest`, `ProxiesTest`, `BlockDevicesTest` and `EmptiedHostsTest.aSilentHostsStray…`.

**Cost.** A site with a filer and no `stores` must declare it before any rack is safe. Two fields of a store in format 5. A local server needs `ss`.

**Fixed since** for NAT of a dialled port, pipes, kernel servers and other users' files: [a server must be shown to end somewhere](../fresh-evidence.md#a-disk-server-must-be-shown-to-end-somewhere). That also says what is still assumed.
