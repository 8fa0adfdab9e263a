# One cluster for a region

## The problem

A cluster took 500,000 VMs at most, and a request 48 MiB. Below that, much work grew with what existed and not with what
changed. `bench/ten-times --region` now runs 1,000,000 VMs and 18,000 agents on three real schedulers. The agents are the product's
`HostAgent` on their own TLS connections, over hypervisors and streams that are only arithmetic.

One leader was kept. Nothing that was measured called for shards.

## What was changed from reading alone

The size could not be run at all before these, so none has a figure of its own.

| it took a step for every VM | now |
| --- | --- |
| the copy of the VMs for each status and plan, and to delete one | `VmTable` keeps pages of 512, which copies share. Two copies are compared page by page |
| a snapshot, and the checkpoint every 4,096 entries, on the decision thread | it takes such a copy, and the rest is done when and where the snapshot is needed |
| status, which indexed all VMs afresh whenever their number changed | `VmIndex` follows the changes, and tallies only the VMs that take part |
| each agent's welcome; the search for cold moves and for a return | indexes |
| each plan's input | the main plan has only the halls that its VMs leave or enter |

## Inventories

The log already sent a large entry in pieces, so the first inventory only needed higher limits. For later ones:

| option | outcome |
| --- | --- |
| Several commands, each with a part of the files | Not built. The ledger refuses files as a whole, and a half-taken inventory would need rules of its own. |
| The client sends what differs | Not built. It must know the cluster's files, and programs that use the API would gain nothing. |
| The leader logs what differs | Chosen. `Splice` finds the runs of rows that the old files have. An edit that other files overtake is answered as by a deposed leader, so its sender repeats it. |

The leader still parses and checks the whole inventory, off its decision thread. Files in another order, or with over 20,000
changed rows, are logged nearly whole.

## Side plans

A plan of 90,000 VMs takes seconds, and with churn one was always being made. An urgent drain waited for that one and then its own.
One dispatcher for each set of halls would not help a drain of a host that the night is filling. So from 15,000 VMs on, each drain's
new work is planned by itself (`SidePlans`), in a site of its own hosts and the roomiest others. The first 1,000 VMs of a night are
planned so too, after `evacuate` and after a failover, and the main plan takes over when it arrives.

The price: a side plan knows no traffic, and may take room that the main plan had promised. Admission still guards each host, and the
VM that loses its place is given another, as when a tenant takes it.

## What the runs found

| seen | cause | change | its gain |
| --- | --- | --- | --- |
| Idle, the leader used 2.65 cores and a follower 2.07 | Each keep-alive woke two virtual threads and set two timers | One `Poller` reads, writes and answers keep-alives. A connection's thread wakes only for a message | 0.83 and 0.40 cores |
| Hosts were still unchecked 85 s after the first survey | All agents were asked at once, sent their listings again twice a second, and their flows five times | 1,000 are asked at a time, agents back off, and only halls that VMs cross send flows | see below; the three were not timed apart |
| In a small run on crowded cores, the links stood idle for minutes | Slow commits shrank the admission window to eight, and rolling drains held all eight | Moves of another kind or a lower priority no longer count against a unit | the links filled |
| The benchmark leased half of each budget | Its counters missed migration's bytes. The first guess, that they only had to move, was wrong | They count a full budget | see below |

The first whole run is in [the list of earlier figures](runs/earlier-figures.md#a-region). Its decision thread was about 40% busy: a third of that
checked listings, a fifth steered, and a seventh served reads. Young collections took 12 ms at the median and 81 at the 99th percentile.
At a tenth of the size, on three crowded cores, a killed leader cost 2.6 s of link time and one frozen for 5 s cost 8.2. A scheduler on
an empty disk had all its agents after 48 s, and none of 159 commands was lost.

Wrong guesses: the first run took 200 s to connect its agents, which looked like slow handshakes. The benchmark let 48 dial at a time,
and a follower spreads so few over 10 ms each. And the stall after the survey looked like a quadratic step in the ledger, but the
simulator, which has no queues, checked 18,000 hosts in 10 s.

## When a change is planned for

- Where 500 VMs or more are left, a change to under a quarter of them is fitted into the plan (`Amendment`), unless they have
  windows or find no room.
- In a cluster of 15,000 VMs or more, each drain's new work gets a **side plan** at once: up to 1,000 VMs, those that talk least, onto the
  roomiest hosts. The main plan follows at once if VMs are left over, have windows or found no room. Other changes take effect at once,
  but are planned for later: by 1 ms for each VM of the main plan, a fifth of that while a VM is blocked, and 5 s at least.
- Above 100,000 VMs, flow samples are gathered only in the halls that VMs are to leave or enter.
