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

Two more sets of 10,000 followed as other work landed, and each change moves every seed. At 00b4835 five failed. One was the simulator's own burst after a cut on a long path. Four were `durable`, broken in 3165, 6463 and 7825 and unknown in 6493.
At 830d7bb none failed, but only because the seeds had moved. A set just before 31db5c7 broke `durable` in 7773, and left `affinity` unknown in 2842. Each fix below was tried on the build that failed.

| seeds | whose fault | cause |
| --- | --- | --- |
| 3165 | the ledger's | A return left out a VM whose own host the files had dropped, and whose request had been cancelled. Its switchover now shows that it had left. |
| 6463, 7825, 7773 | the audit's | A request to empty a host was held against a guest from its acknowledgement, though the guest was booted there only later. It now binds from the boot. |
| 6493 | the simulator's | It waited 0.1 s for its last read of status, and the answer took 0.102 s. It now waits for the answer. |

At 8f7d040 no promise broke in the 10,000, and **2842 still leaves `affinity` unknown**, so `bench/faults` exits with 1. A tenant boots one member of a group in the other hall, and the halls are swapped 2 s later. The audit takes the end of that
evacuation for the end of the records, with the group still split. It was left as it is. Five of the 81,913 pauses are off, three too short and two too long; those five were not traced.

## The whole hall

`kestrel-real`, `--shrink 5 --scale 128`, on 990 agents over eight 8-core virtual machines, and three schedulers with 4 cores each. The machines were about 2 ms apart, through tunnels that use their cores, and can differ in speed by a
factor of two. Their clocks were kept within 0.5 ms. It is one run of 24b2cfa, with a line added that logged every poll of a quarter of the attempts.

| | measured | `simulate`, at 8483698 | aim |
| --- | ---: | ---: | --- |
| ratio | 0.482 | 0.459 | 0.48, **missed** by 0.002 |
| sent over memory | 1.023 | 1.020 | |
| on the links over memory | 0.459 | 0.452 | |
| pause, median and 99th percentile, ms | 30, 110 | 28, 51 | 50 and 150, met |
| pauses past the limit | 1 of 9,001 | 0 | |

The links carried 95.3% of their room, as in the raw night on such machines (across-machines.md). So compression costs little beyond that, and what bounds the ratio is the window:

| share of the room | | how it was measured |
| --- | ---: | --- |
| never leased: allowances, and what the lab spares | about 3% | ten reads of status, early in the night |
| leased, but stalled for late answers | 0.8% | the logged polls |
| leased, but unused in a move's first 0.3 s or its last 60 MB | 0.5% | the same |
| leased, but short of cores | 0.01% | the same |

The bytes on the links were 2% over what `memory.csv` leaves of the memory sent; the simulator's are 0.7% over. An earlier run, of 8483698 and stopped after 165 s, carried 92% once under way, with pauses of 45 and 172 ms.
Larger batches in the lab (32bd443) and quicker handovers (0004e44) came between the two, and their gains were not measured apart. No other scale or window was tried.

The long pause **broke `one-host`**. It came 4.5 s into the night. The final copy did not finish, the source gave up after about 220 ms, and its guest ran 100 ms later. That code was probably cold on a machine where 150 agents
had just started; no profile was taken.

## Against the release

893 VMs of `kestrel-real` (`bench/cut-site --hosts 60`), `lab run --shrink 16 --scale 128`, on an idle 32-core EPYC, taking turns. Every promise held.

| build | night, s | ratio | longest pause, ms | the machine's CPU seconds, with a simulation and two plans |
| --- | --- | --- | --- | --- |
| 2427b3e | 112.6, 112.4, 112.3 | 1.047, 1.045, 1.044 | 65, 65, 58 | 1,417, 1,419, 1,341 |
| 8ec3019 | 58.8, 60.6, 56.1 | 0.547, 0.563, 0.521 | 181, 150, 180 | 1,694, 1,750, 1,539 |

That is 1.9 times as fast, where the whole hall gains 2.2. The links carried 0.48 of the memory, so 9% to 14% of these nights went elsewhere. That was not traced:
a night of a minute has little time to hide its start and its end, and the agents' compression shares the machine's cores. The release's lab also ignores the guests' tails.
