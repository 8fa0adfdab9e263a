# Storage is unused only if every host has just said so

**The problem.** A store or a disk server was called safe on the listings that the leader happened to hold. A guest that was booted on a silent
host, or a disk that had just been plugged in, was in none of them. Cordoned, drained and emptied hosts were never doubted, nor any host in the 5 s for
which a dead connection stands (`bench/faults --disks 9500887`). Status never asked the other hosts, and above 2,000 hosts nothing did.

**The rule.** Before a read calls a store or a disk server unused, every host that has ever joined must list its guests for that read, or be
declared off and fail its probe. Otherwise the answer is unknown, and names the host. Reads, events and `--when-empty` share the rule, in `Witnesses`.

| question | options | chosen, and why |
| --- | --- | --- |
| Which hosts does a silent one put in doubt? | all; those that it had dialled; those that accept disk connections | The last. The first was tried earlier, and one dead host stopped every drain. The second misses a first connection. |
| Which hosts accept disk connections? | any with a listener; those with a known port or program, or that have served a guest | The second, since every host has sshd and an agent. A server of another name on an unusual port counts once a guest has used it. |
| When are all hosts asked? | for every read; only when the answer depends on them | Only then: a vacant rack or drained host has a store or a disk server that seems unused. A site without those asks nobody more than before, and neither does one whose stores are in use. |
| Are hosts with a move open asked? | no, as before; yes | Yes. They list every 20 s and after each move anyway, and leaving them out would keep a drain unknown for as long as anything moves. |
| Does a host of an emptied rack count once it is silent? | no; until `--host-off` | It counts: it may be cut off and not off, and autostart boots guests. The cost is that racks with a store turn unknown once the first rack loses power. |
| And a host that the same drain has emptied? | the same; excused | Excused. Otherwise `--when-empty poweroff` on a store's rack would stop after its first host. |

**Cost.** While such a rack stands empty, each status read has the whole fleet list, at 2,000 hosts a second, and waits up to 4 s and that time. It was not timed at a region's size.

## A disk server must be shown to end somewhere

A host that guests dialled was taken for the disk's last server unless it was seen to forward. Now it must be seen not to:

- A visible server that has no file open and dials nobody, as behind a pipe, may lead anywhere.
- So may a hidden one, of another user or of the kernel, if its host has any remote mount or volume. If it has none, the files are local whoever has them open.
  So too if it has no service to follow, and its user has dialled out.
- Agents list the endpoints whose servers they have followed. A port that guests dial and that is not among them may be NAT, or a proxy that has closed its listener.
  This needs no further round of listings, which telling agents the dialled ports would have needed.

In each case every empty rack is unknown until the VM's row names a store.

Three gaps were closed later:

- An NFS mount over TCP now names its port, so NAT of NFS is held against the traced ports too. The cost is that an idle NFSv3 mount, which drops its connection, makes racks unknown until its VMs' rows name a store.
- A server may lead anywhere if it reads a pipe that a process writes which has dialled out, even if it has a local file open. Following every shared pipe would take in whatever shares a log, and the server's parent often holds its input, so neither counts.
- The doubt holds up the drain of a single host too, if that host is a disk server. Holding up every drain [was tried](bugs/server-with-no-agent-leaves-rack-safe.md), and one such guest stopped them all.

**Still assumed.** NFS over UDP or RDMA is not passed on by NAT.

**Tests.** `UnheardHostsTest`, `ServedDisksTest`, `ProxiesTest`, on made-up tables and in the simulator.

## Three leads of the same kind

| lead | finding |
| --- | --- |
| A host is given back while it is down, if its program cuts the power during the command's read | True, by reading. `--when-empty` judged an ended program by a read that could predate its end. It now reports only those that had ended before the read began. No test forces that race. |
| A drained host that serves a `moves_to` store still receives disks | True. Such a host is now not empty while a request may send disks to a store that has its address (`ServedDisksTest.aHostIsNotEmptyWhileAnotherDrain…`). A request that is made once the host is empty [is held back](bugs/emptied-server-is-sent-disks.md). |
| A `prepare` that outlasts a change of target hall seeds a store in a safe rack | False, by reading. A preparation takes every store of the emptied hall as leaving, and no disk goes to such a store. A change of that hall ends it. |
