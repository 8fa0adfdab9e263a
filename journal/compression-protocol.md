# Compression in the protocol, the simulator and the audit

## The problem

Leases count bytes on the wire, and a pause counts memory. Compression puts a ratio between them that only the source can measure, and that can change in mid-copy.
The agents of 2427b3e know nothing of it. Each choice below is the only one that was built.

| question | chosen | the other way, and why not |
| --- | --- | --- |
| who decides to compress | the leader, in each order, until the guest stops | The source alone: the lease that it needs depends on that choice, and the cores are shared with streams that only the leader knows of. |
| are cores leased | no. An agent is told its total, and the allocator shares them through the wire rates | A lease of cores needs an expiry and a wait after failover. Overrunning them costs only speed, since the agent enforces its own total. |
| an older agent | each side's report says that it knows compression, and none is ordered until both have | A flag in the logged join would have changed the log's format for a fact that lasts one incarnation. |
| the ratio for the stop | the source's own, with bytes fading in half a second | The whole copy's mean is wrong just when memory has stopped compressing. |
| a ratio that changes after the order to stop | nothing new: the source resumes its guest at the limit, as for any slow final copy | Sizing every final copy as if raw would have made each wait for a third as much to be left. |

A stream that falls short of its lease for want of cores, or at `stream_gbps`, is not evidence of a slow host or of a thin window, and counts towards neither.

## Older agents

In a lab of eight QEMU guests at 0488e72, two of the four agents were replaced by 2427b3e's. All four pairings moved guests. Only new to new compressed, and every promise held.
The older agents cannot drive this build's stand-in hypervisor, whose replies have changed.

## Seeing from outside that nothing was compressed

A link sees only TLS. The first idea was to compare all the links' bytes with all that hypervisors gave out, which says nothing of one VM among thousands. Links now record each connection's ends,
times and bytes. A guest that may not be compressed must land with at least 95% of its bytes on the connections between its two hosts. Another move between the same two at the same time can hide a breach, but never cause a false one.
Across machines a link knows only the destination. The first run there showed that it had been naming the wrong source.

## The simulator against the replay

`--policy fixed:32 --order app` at 734f4a8:

| site | ratio: simulator, replay | `link_ratio`: simulator, replay | broken by the replay |
| --- | --- | --- | --- |
| `kestrel-real` | 0.468, 0.4678 | 0.457, 0.457 | nothing |
| `write-heavy-real` | 0.733, 0.7326 | 0.707, 0.7068 | one group split too long, as the audit says too |

A real agent that is short of cores sends the surplus raw. `schedule.csv` cannot say that, so a simulated one leaves its lease unused, and is the slower of the two.
The replay takes a VM's last row of `memory.csv` for the whole night, so it cannot judge a site that uses `at_s`.

## Seeded faults

Every hall of `bench/faults` now has memory that compresses. In half of them it stops doing so in spells, half have unlike cores, and a tenth forbid compression.
One seed of the first 10,000 failed, 7151, and not for compression. An agent was killed behind a cut, the budget was set to 0, and 2.2 MB landed when the cut healed. A real kernel resets those sockets at the death. The simulator keeps them on purpose
until something counts on their being gone, and a new budget was missing from that list.
