# Earlier runs of the schedulers and agents

Each run is of the commit that it names, or of the code of its day. [The manual](../../docs/performance.md) has the current figures.

## Ten times the hall

`bench/ten-times` runs the first minutes of a night on three real scheduler processes, for a generated
hall of 9,000 VMs and one of 90,000. The larger has ten times the link capacity.

```sh
bench/ten-times              # both halls on one machine: about 15 minutes, 8 cores and 20 GiB
bench/ten-times --built 9000 # with target/ as it stands
bench/ten-times --reads 90000 # only `status`: just over three minutes with PHASE_S=15

# On each of four machines. The one that is not listed takes the agents, and prints most figures.
MACHINES=10.0.0.1,10.0.0.2,10.0.0.3 HERE=10.0.0.4 CREDENTIALS=ca bench/ten-times --built 90000
```

`CREDENTIALS` is a copy of one folder with `ca.pem` and `ca.key` from `waves certs`. The machines' wall
clocks must agree, since they time the leader's death.

**The agents share processes**, 5,000 to each. Every one has its own certificate, a TLS connection to
each scheduler, and the product's move protocol. Their hypervisors and streams are arithmetic: moves are
admitted, leased and committed, but no memory crosses and nothing is audited. The links have no tenants.

### Figures

With `PHASE_S=15`, at 62b8097. Each scheduler had an 8-core virtual machine (AMD EPYC), and the agents
and clients a fourth. They were about 2 ms apart, through tunnels that use their cores. Such machines
differ in speed by up to a factor of two.

| | 9,000 VMs, 1,000 agents | 90,000 VMs, 10,000 agents: three runs |
| --- | ---: | ---: |
| first `survey` acknowledged, s | 0.3 | 2.2, 1.9, 2.6 |
| `evacuate` acknowledged, s | 0.5 | 1.7, 1.3, 1.7 |
| then until bytes are leased, s | 0.6 | 1.3, 0.9, 1.2 |
| share of the budgets leased, % | 99.4 | 99.4, 99.5, 99.4 |
| moves in flight | 15 | 127, 120, 120 |
| VMs committed a second | 1.1 | 7.8, 8.6, 8.1 |
| log entries committed a second | 18 | 50, 56, 47 |
| `status` median, ms | 10 | 17, 13, 15 |
| `status` p99, ms | 13 | 48, 33, 46 |
| among cordons | 20 | 46, 36, 28 |
| among commands that each need a new plan | 17 | 40, 36, 45 |
| a command's median, ms | 11 | 17, 18, 17 |
| leader killed, until bytes are leased, s | 2.0 | 2.1, 2.2, 2.1 |
| link time lost to that failover, s | 0.7 | 0.7, 0.7, 1.1 |
| until the whole plan is made again, s | 2.3 | 5.0, 7.4, 5.7 |
| snapshot, MiB | 1.2 | 12.5 |
| a replica on an empty disk starts and catches up, s | 5.3 | 9.2, 4.7, 6.2 |
| and has all its agents, s | 5.4 | 14, 10, 14 |
| for CPU time of, s | 28 | 85, 51, 82 |
| leader's CPU, cores | 0.27 | 1.4, 1.0, 1.4 |
| among commands that each need a new plan | 0.55 | 2.8, 2.5, 3.0 |
| a follower's CPU, cores | 0.30 | 0.9, 1.0, 0.8 |
| decision loop busy, % | 1.3 | 6.1, 4.3, 6.4 |
| its longest turn, `evacuate` included, s | 0.04 | 0.56, 0.27, 0.41 |
| its longest turn through the failover and the surveys, s | 0.09 | 0.17, 0.21, 0.15 |
| leader's resident memory, GiB | 0.6 | 3.0, 2.5, 2.8 |

Four clients each ask for `status` ten times a second, and one does among surveys. A read is timed from
when it was due, so once reads take over 100 ms the backlog counts too. Commands come every 2 s.
CPU includes the compiler's, which is still at work so early. Commits are at the pace that the links
allow; replicas has the log's own limit. No leader was unseated while agents dialled.

#### Cold reads, and reads among surveys

`PHASE_S=15 bench/ten-times --reads 90000`, with everything on one otherwise idle 32-core AMD EPYC virtual machine. The two commits ran
in turn. Each of the surveys changes one host's cores.

| three runs each | 79d1c03 | 5fe5ab6 |
| --- | ---: | ---: |
| `status` p99 in a leader's first 15 s of reads, ms | 35, 28, 33 | 31, 29, 29 |
| the slowest of those reads | 43, 47, 75 | 37, 42, 45 |
| p99 in the next 15 s | 30, 24, 26 | 26, 26, 22 |
| p99 among changed surveys, back to back | 130, 89, 91 | 42, 45, 42 |
| the slowest of those reads | 137, 120, 127 | 48, 46, 47 |
| such a survey acknowledged, median, s | 1.24, 0.96, 0.98 | 0.95, 0.97, 0.95 |
| `evacuate` acknowledged, s | 2.1, 1.5, 1.5 | 1.5, 1.6, 1.3 |

These reads begin half a minute after the `evacuate`. Reads just after a failover were not timed.

| aim at 90,000 VMs | result |
| --- | --- |
| failover within 4 s | met |
| CPU, memory and snapshot grow no faster than the hall | met; the snapshot grows in step |
| `status` p99 of 50 ms | met, also in the first reads and among these surveys; see the limits for others |

## The log

`bench/log [REPLICAS [FAULTS]]` runs replicas as processes on loopback, with TLS and fsync, and checks
that they all apply the same entries. The leader submits up to 500 entries a second. This is one run of `bench/log 3 3` on
0f81f45, on 16 cores of a 32-core AMD EPYC virtual machine that ran nothing else.

| case | median | worst |
| --- | ---: | ---: |
| commit of 200 bytes | 2.0 ms | 19 ms |
| commit of 30 MiB | 0.45 s | 0.57 s |
| leader killed, to the next commit | 0.56 s | 0.59 s |
| leader frozen | 1.04 s | 1.13 s |
| leader cut off | 0.94 s | 0.95 s |
| leader killed and wiped | 0.41 s | 0.50 s |
| leader killed and put on an old disk | 0.50 s | 0.70 s |
| follower killed in a snapshot's install, until it has caught up | 4.0 s | 4.4 s |

Each fault was applied three times. There was no election while commits were timed, and no entry diverged. On two cores,
at 112266e, 200 bytes took 15.5 ms at the median, and a failover 0.7 to 1.3 s.

### What a repair costs

`bench/lab-faults failovers` on a lab of four hosts, one link and three schedulers, on four cores of a busy machine. Each fault
lasted 5 s. One run, at 83f2c3b:

| fault | link time lost, s |
| --- | ---: |
| leader killed | 1.4 |
| leader wiped, or put on an old disk | 1.3, 1.4, 1.6 |
| follower wiped, or put on an old disk | 0.1, 0.1 |

### Restarts

`bench/start-up [--launcher]` kills all three schedulers of the demo's lab and starts them together, and then one
agent. Five rounds each, at 112266e, with the whole lab on four cores. Median and worst:

| from the exec until | as the lab starts them | through `./waves` |
| --- | ---: | ---: |
| a scheduler leads, and every agent has reached it | 2.56 s, 2.74 s | 2.56 s, 2.63 s |
| every API is up | 2.80 s, 3.12 s | 2.92 s, 3.07 s |
| a restarted agent reaches the leader | 0.85 s, 1.01 s | 0.95 s, 1.08 s |

`PHASE_S=25 SHRINK=20 bench/ten-times --power-cut 9000` kills three schedulers over a stopped guest, with 1,000 agents in
one process, and starts them as after a reboot. With each scheduler held to **one** core of a busy machine, at e32cec6, the guest ran
4.5 to 5.8 s after their start in four cuts. That is past the 5 s that the audit allows. With two cores each, five schedulers
and 990 real agents on separate machines, at 9af46a7, one led 2.9 to 3.5 s after its start in five power losses.

### Starved, and harmed at random

`bench/log 5 0` puts five replicas beside 80 busy threads on two cores for a minute. In one run on df3aac7, on a
busy machine, there was no election. Commits were slow all the same: the longest gap between two was 13.5 s.

`bench/log soak REPLICAS ROUNDS SEED` wipes, rewinds, reboots and restarts a minority in each round, with a snapshot
every 40 entries. On 08e5ad2, `3 50 1` kept all of 5,812 acknowledged writes, and `5 40 2` all of 4,709.

## The API and the commands

`bench/api 90 9000` times the endpoints and the commands against three schedulers, with an idle agent for each host.
`bench/commands 90 9000` times the commands that need no cluster. scale has `status` while VMs move.

These are medians of three runs at e9e00a2, on a 32-core AMD EPYC virtual machine that ran nothing else. The two sizes
of `bench/api` ran side by side on 12 cores each, with the start-up caches already made, and `bench/commands` on the
other 8. In one run an endpoint is called 20 to 1,600 times, `paths` five times, a cluster's command three times and any other
command once.

| endpoint, ms | 90 VMs to move | 9,000 |
| --- | ---: | ---: |
| `status`; its 99th percentile | 8; 19 | 8; 14 |
| `status`, 8 clients at once; its 99th percentile | 15; 32 | 13; 25 |
| `vm` | 8 | 6 |
| a command, until it is committed | 8 | 7 |
| `hosts`, `actions` | 8, 10 | 9, 7 |
| `measurements` | 8 | 28 |
| `vms`, `night` | 10, 11 | 52, 48 |
| `report`; with its VMs | 9; 9 | 21; 39 |
| `paths` | 13 | 30 |
| `/metrics`, `openapi.json` | 20, 8 | 17, 8 |
| `replica`, `/healthz`, `/readyz` | 1 | 1 |
| the first `survey`, once a run | 135 | 670 |
| `evacuate` with its check, once a run | 140 | 1,510 |
| `status` as the leader is killed; is frozen; once a run | 400; 1,120 | 390; 1,140 |

| command on a cluster, whole, s | 90 VMs to move | 9,000 |
| --- | ---: | ---: |
| `status`, `why`, `racks`, `history`, `replicas`, `token` | 0.6 to 0.7 | 0.6 to 0.7 |
| `pause`, `resume`, `cancel`, `move`, `budget`, `cordon`, `exclude`, `limits`, `schedule`, `staging`, `revoke` | 0.6 | 0.6 to 0.7 |
| `status --list waiting` | 0.6 | 0.8 |
| `report` | 0.8 | 1.2 |
| `evacuate`, repeated | 0.8 | 1.2 |
| `plan`, from the cluster | 0.7 | 1.5 |
| `survey --for 0s`, which plans too | 0.8 | 1.8 |

| command on files, whole, s | 90 VMs to move | 9,000 |
| --- | ---: | ---: |
| `generate --plain`, which makes the hall for the next five | 0.4 | 0.9 |
| `plan` | 0.5 | 1.6 |
| `simulate` | 2.2 | 15.6 |
| `audit` | 1.0 | 2.6 |
| `report RUN` | 0.8 | 4.1 |
| `certs`, for every host | 0.9 | 1.3 |
| `import openstack` | 0.6 | 0.8 |
| `import flows`, ten records a VM | 0.6 | 2.2 |

These are medians of three runs at bb3e486, on five cores of that machine while other work held its load at 26 to 62.
There `status` took 0.6 s at either size. The benchmarks leave out the lab.

| command, whole, s | 90 VMs to move | 9,000 |
| --- | ---: | ---: |
| `resolve VM`, logged and refused | 0.5 | 0.6 |
| `resolve --host-off` | 0.6 | 0.6 |
| `replicas --replace` | 0.8 | 1.4 |
| `replicas --vouch`, with one scheduler down; from its end until `status` is answered | 0.5; 0.2 | 0.7; 0.5 |
| `import rvtools`, 90 columns wide | 0.5 | 1.7 |

Most of a short command's time is the JVM's start. Its cache takes `status` from 1.15 s
to 0.62 s on an idle lab.

## The web page

On a 32-core AMD EPYC that other work kept busy, one run each, for 9,000 VMs:

| step | cost |
| --- | --- |
| `report.html`, `report.csv` | 2.3 MB and 0.6 MB for a plan |
| making and writing them after a simulation | 0.7 s of CPU, while the evidence is being saved |
| opening the file in Chromium; one search | 0.8 s; 57 ms |
| opening the live page in mid-night, with 990 agents and a fault every 30 s; one search | 1.3 s; 27 ms |
| its refreshes then, due every 2 s: median and longest of 20 | 2.2 s; 2.9 s |
| a scheduler's report for the live page | 20 ms of CPU, off its decision loop |

`plan` makes a report only with `--out`. `bench/api` times the endpoint.

## The agent

All were taken on a 32-core AMD EPYC virtual machine.

### The data path

`bench/data-path`, which [`bench/real-rates`](../real-rates.md) has replaced, ran both ends in one JVM over loopback, with the agent's options, an `mtu` of 9,000 and a
5 ms window. The guest is a buffer in memory. These are three runs at 8b4b00f on four cores, with other work on the
rest. A cell is the median of five 3 s samples, then the least and the most.

| with no limit, Gbps | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| a plain TLS socket copy | 11.3 (9.6 to 12.0) | 12.3 (9.6 to 12.5) | 11.8 (9.1 to 13.9) |
| four such copies at once | 23.0 (20.5 to 26.0) | 24.3 (21.4 to 25.7) | 23.9 (22.4 to 27.7) |
| one lane, which then has four connections | 23.1 (22.3 to 25.6) | 22.2 (21.6 to 23.1) | 22.9 (21.8 to 25.0) |

On all 32 cores, at 747a3c7, one run gave 27.5 Gbps for the lane and 29.5 for four copies, which is 93%.

The first run went on to leases:

| scale | lanes | lease, Gbps | charged, % of the lease | memory carried, % of the lease |
| ---: | ---: | ---: | --- | --- |
| 1 | 1 | 1 | 100.1 (100.0 to 100.2) | 98.4 (98.3 to 98.5) |
| 1 | 1 | 10 | 100.2 (100.0 to 100.2) | 98.4 (98.3 to 98.4) |
| 1 | 4 | 10 | 100.0 (99.9 to 100.1) | 98.3 (98.2 to 98.4) |
| 256 | 1 | 10 | 100.0 (100.0 to 100.1) | 98.6 (98.6 to 98.6) |
| 1024 | 4 | 10 | 100.1 (99.9 to 100.2) | 96.8 (96.6 to 98.6) |

| target | result |
| --- | --- |
| 90% of a plain TLS copy | Met: 100, 91 and 96% of as many plain copies as it has connections, and about twice one copy. |
| 10 Gbps on one lane | Met, on three connections. |
| pacing within 1% | Met: every sample was charged within 0.2% of its lease. |

A stream that is short of CPU falls short of its lease. A real network card was not tried.

### Memory and CPU

`bench/agent-budgets DIR` reads them from a running lab, and whole-hall has them for 990 agents.
A stream's buffers grow only to what it has in flight, and the agent collects them once it has no move.

The table has the private memory (`Pss_Anon`, read each second) of the agents of `bench/cut-site kestrel OUT --hosts 12`, with
`--schedulers 5 --shrink 14 --scale 256`. It is one run at 8b4b00f on four cores, with six or seven agents a row. Each took part in about
18 moves within half a minute, and then two schedulers were restarted.

| MiB | after it all | mean during the moves | each agent's peak |
| --- | --- | ---: | --- |
| as the lab starts it | 35.2 to 36.3 | 38.9 | 41.8 to 47.5 |
| as `waves agent` starts it | 37.6 to 40.0 | 42.9 | 51.4 to 58.0 |

So an agent passes 40 MiB while its moves follow each other with no gap, by about half a MiB a move. Outside the lab, the optimising compiler
also takes up to 20 MiB for some seconds. The lab keeps that compiler for the cipher alone, and has the other code keep no
profile, unless its agents carry eight streams each.

The JVM options are in `src/main/resources/waves/agent/jvm.options`: a small serial heap that shrinks, and the
optimising compiler early for the cipher and late for the rest. It starts from an ahead-of-time cache, without
the schedulers' jars, and agents on one machine share that memory. With no cache an agent had 49 MiB of
private memory and 80 MiB resident once started, with the options of a5ca601.
