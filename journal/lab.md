# Running a cluster on one machine

All figures are from a 32-core virtual machine that was busy with other work. Loads are given where they
mattered.

## Recording arrivals

A relay sees bytes when it reads them. If it is kept from running for 200 ms, a single timestamp would put
200 ms of traffic into one instant and show a breach that never was. Spreading the bytes evenly would
smooth a real burst away. So each arrival has two times: when the relay last knew that the sockets were
empty, and when it read. The audit breaks the budget on bytes that were surely inside a window, holds it on
all that may have been, and is otherwise undecided. The shaper likewise credits the link with the time that the relay lost. No run gave a false
or an unknown `budget`, at loads up to 700.

## Cutting a node off without root

| way | verdict |
| --- | --- |
| network namespaces | need root |
| a relay port for each caller and callee | 990 agents and 5 schedulers need 5,000 listeners, and streams a million |
| a hosts file for each JVM, and one wildcard listener | listens on every interface |
| agents dial from their own loopback address; only schedulers get hosts files | chosen |

The control relay runs only if the run has a cut, so other runs pay nothing for it.

## Leaving no process behind

A shutdown hook does not survive `kill -9`, and a list of pids goes stale where `pid_max` is 32,768. Each
process is started under `setpriv --pdeathsig KILL`, and carries its lab's folder on its command line.

## Two cores

The demo first took 129 s on two cores, and broke `one-host`. The guess was that streams cost too much. A
profile showed the optimising compilers of thirteen JVMs instead, and then idle chatter between replicas.
One run each, with a 300 ms limit, at loads of 10 to 65:

| change | ready s | night s | median pause ms | pauses over the limit |
| --- | ---: | ---: | ---: | ---: |
| none | 38 | 87.8 | 342 | 13 |
| C1 everywhere, window 15 ms | 23 | 58.6 | 285 | 5 |
| C1, but C2 for the agents' ciphers; window 5 ms | 27 | 56.5 | 324 | 9 |
| the same, window 10 ms | 25 | 47.9 | 260 | 3 |
| the same, window 15 ms | 25 | 48.6 | 278 | 5 |
| window 10 ms, the real dispatcher, and a tenth of the followers' polls | 28 | 50.2 | 216 | 1 |

The first five rows used the `fixed:3` policy. With C1 alone, encrypting 11 MB/s took 70% of a core. Slower
polls took a follower from 25% of a core to 14%. None of it made 300 ms safe on two busy cores, so the
demo's guests allow 1 s. That is a change to the example and no gain.

A scheduler takes 11 s of processor time to start, 5 s with C1, and 3.7 s with a class archive too. The
archive would add several seconds to each build, and was left out.

## Six hundred streams

The scale was expected to set the cost of a run. It does not. Allowances may take 2% of a budget, so a lane
has 20 ms of its rate in flight at most, and a frame is half of that. That is 100 frames a second for each
lane at any scale, and 65,000 for `six-hundred`. On 20 cores of the busy machine it carried 2.3 of its
14 GB/s, about 1 ms of processor time a frame. The profile was flat, which suggests cold caches across 80
JVMs. Whether the optimising compiler would repay itself there was not tried.

That run was stopped after 230 s. It had 622 to 811 moves copying. Bytes flowed again about 3.8, 3.7 and
2.3 s after the leader was killed, frozen and cut off, and no move started over. The lab now counts frames
when it judges a machine. [streams.md](streams.md#six-hundred-streams) tells how the frames became cheap enough.

## What the faults found

- A full disk left Ratis's term file empty, and the replica never started again. The audit said `held`,
  since the other replicas carried on, and the lab restarted the broken one without end. It showed only in
  the logs of a slow run. Such a disk now counts as an old one, and a second failure fails the run.
- The dispatcher admitted all 1,200 VMs of `six-hundred` at once, and more moves at each stall.
- At a load of 70 a scheduler took 10 to 14 s to start. With every scheduler killed during a switchover, the
  pause then ends more than 5 s after the fault, which breaks `one-host`. Ending the fault only once the
  process is up would hide that, so the lab does not.

## An unknown budget with nothing spared

With a core for its link and nothing spared, one run of `LabIT` left `budget` unknown: a second may have held 500.2 MB of 500.0. Other work
ran on the machine, and a pinned link keeps only the lab's own processes off its core. That this was the cause is a guess, since the record was not kept.
3f7c1bc had labs of under 100 agents spare 0.5% on any machine, and the test then passed. It was taken out again: it gave the audit
slack and cured nothing. [link-record.md](link-record.md) has the cause and the cure.

## When a run ends, and the defaults of its files

`lab run` ends when the hall is empty, when all that is left has been blocked for 15 s with no change to come, or when
no VM has moved for as long as the deadline (2 minutes at least). It exits with 0 if every promise held, 1 if one did
not or the run failed, 2 for bad input or a machine that is too small, and 3 if VMs are left or late.

Each link is a relay that is shaped to its full capacity, never to its budget, so it cannot hide a breach. A path is a chain of them. Unless the
machine has a real-time core to time each link, the schedulers leave 0.5% or 1% of each budget unused, and the audit holds
them to the rest. The relays hide delay and loss from TCP, so `bench/lossy` runs a lab in a network namespace where
packets really are delayed and lost.

| file | columns | without a row |
| --- | --- | --- |
| `guests.csv` | `vm, at_s, dirty_mb_s, [hot_gib], [tail_mb_s]` | as `vms.csv` guesses, or idle |
| `disks.csv` | `vm, write_mb_s, hot_gib, [tail_mb_s], [packed]`: it writes its disk as a guest writes memory | its `disk_write_mb_s`, and no compression |
| `memory.csv` | `vm, packed, core_mb_s, [on_disk], [packed_rest], [at_s]`: the share of bytes that compression leaves, and one core's speed; it decompresses four times as fast. The share that is on its disk, of which a lab misses 1%, and what compression leaves of the rest | 1, 1,500 and 0 |
| `links.csv` | `link, at_s, gbps, tenant_gbps`; `gbps` 0 is down | full capacity, no tenants |
| `counters.csv` | `link, refresh_s`: the switch serves only its speed and total octets, and refreshes them so often | live counters, with migration counted apart |
| `traffic.csv` | the true traffic | the operator's file is true |
| `defects.csv` | `defect, target, [until_s]`: a VM that is `unmigratable`, or `mismatched` so that no destination loads it, or a host with `no-start`, `no-resume`, `bad-disk` or `no-flow-samples` | sound |
| `faults.csv` | `at_s, action, target, [for_s], [step], [amount]` | |
| `churn.csv` | `at_s, action, vm, [host], [memory_gib], [vcpus]`: a tenant's `create` of an idle VM, by default of 1 GiB and 1 vCPU, or `delete`. If the host is full or was called safe or empty, another of its hall takes the VM, or none. A lab needs stand-in guests and one machine | |
| `commands.csv` | `at_s, command`: the words after `waves`, each given once the last is answered: `drain`, `move`, `cancel`, `exclude`, `pause`, `resume`, `cordon`, `budget`, `limits`, `staging` or `resolve`. `--back-after TIME` stands for a drain's program | |

## The stand-in hypervisor

A lab runs its servers as `waves lab-agent` and `waves lab-scheduler`, which add `--scale`, `--clock` and the driver
`stand-in:SOCKET`. One process plays the hypervisors of many hosts, so guests outlive their agents.
It models pages, dirty bitmaps and checksums, does only what QEMU can do, and prevents no mistake of an agent's.
