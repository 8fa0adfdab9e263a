# Whole halls on real processes

Each run is of the commit that it names, or of the code of its day. [The manual](../../docs/performance.md) has the current figures.

The `kestrel` site in the lab: 9,000 VMs, 990 agents that are each a process, 5 schedulers, four links,
and TLS everywhere. Each figure is one run.

## Is it the product, or the crowded machine?

This question was written down before any machine was borrowed. The runs of the present code on one 32-core machine cannot answer it, because
there five schedulers, 990 agents and other work compete for the same cores.

1. Both runs without faults broke `one-host`, by downtimes of 307 to 372 ms against a limit of 300. Do such downtimes remain when each scheduler has a machine of its own?
2. The last run with faults ended 190 s late, with 1,309 aborted attempts. Does it still, with the same restless clients, on separate machines?
3. The run on eleven machines broke `one-host` after power losses. Its fixes held [on thirteen machines](../across-machines.md#thirteen-machines-after-the-switchovers-path-was-cleared)
   at e34bb8d, but the ledger and the streams have been rewritten since. Does the present code keep its promises when the schedulers lose power, or their disks stall?
   One machine can neither drop one scheduler's unsynced writes nor slow its disk alone.

The smallest cluster that answers this has eleven machines: one of two cores for each scheduler, and six of eight cores for the hosts. With fewer cores for the hosts,
the agents would be as crowded as before. There will be two runs, one with faults and one without. Each machine will record its stolen time and its stalls, so that a
long downtime can be laid at the machine's door or at the product's.

### The answers

**Both runs broke `one-host`, by four downtimes each, and both ended late.** No guest ran twice, and the other eight promises held.

1. Downtimes of up to 362 ms remain, but they follow stolen cores. All seven came while a machine on the switchover's path had half of its cores stolen. That points to the machines, but it is no proof, because these were not idle either.
   The present code has still not run a whole hall on processors of its own.
2. The aborts are mostly the cancels of the test's own clients. The run was later still, and for that the product is partly at fault: a leader on two cores recovers slowly, and is loaded by many commands.
3. Stalling disks broke no promise. **A power loss did, and there the product is at fault.**

The two runs took 84 core-hours.

### The machines

Both runs are of b41f9d86, on eleven AMD EPYC virtual machines, started as [the manual says](../../docs/testing.md#across-machines). Three machines had the 600 source hosts, and three the 390 destinations and the links.
The machines were about 2 ms apart, through tunnels that use their cores, and such machines differ in speed by up to a factor of two. `chronyd` kept the hosts' clocks within a millisecond.

**These machines were crowded too,** though not by the lab: they share their processors with other people's work. On each core a real-time thread recorded every stall of over 20 ms.

### Without faults

The options were `--shrink 10 --schedulers 5 --scale 128`. On average a scheduler's machine had 0.2 of its two cores stolen, and a hosts' machine 0.6 to 1.4 of its eight. The hosts' machines computed on 1.4 to 2.3 cores.

**`one-host` was broken by four downtimes of 315 to 332 ms, and the run ended 12 s late.** The other eight promises held. All 9,000 VMs moved, and the first leader led throughout, on 0.67 cores.

| | measured | `simulate` |
| --- | ---: | ---: |
| time, s | 2,171.9 | 1,810.1 |
| ratio | 1.261 | 1.051 |
| sent over memory | 1.054 | 1.032 |
| attempts aborted, nearly all for a switchover that was not ready in time | 117 | 0 |
| downtime: median, 99th percentile and longest, ms | 60, 191, 332 | 30, 50, 99 |
| budget unused in a median second, s (`bench/link-time`) | 284.5 | 20.6 |

The next table sorts every stop of a guest by the share of cores that was stolen at the time. It takes the worst of the source's, the destination's and the leader's machines, over two to four seconds.

| stolen | stops | downtime: median, 99th percentile and longest, ms | past 300 ms | given up |
| --- | ---: | --- | ---: | ---: |
| under 10% | 2,050 | 46, 156, 203 | 0 | 5 |
| 10 to 25% | 3,365 | 55, 187, 223 | 0 | 43 |
| 25 to 45% | 2,555 | 69, 177, 262 | 0 | 19 |
| over 45% | 1,147 | 91, 245, 332 | 4 | 50 |

Two of the four were commits after 136 and 178 ms, which a destination with 3.9 and 5.1 of its 8 cores stolen was slow to carry out. The other two were switchovers that were given up. In one the source's machine had 5.1 cores stolen, and in the other
the leader's had 1.2 of its 2. The manual lists this as [an assumption](../../docs/promises.md#machines-that-fail-or-stall).

The links' use followed the stolen cores too. The run's ten-second spans were sorted into quarters by the share that was stolen from the hosts' machines:

| stolen | 7% | 12% | 15% | 22% |
| --- | ---: | ---: | ---: | ---: |
| share of the budget carried | 91.5% | 86.7% | 81.9% | 77.5% |

On thirteen machines, e34bb8d had a ratio of 1.089, and no long downtime. No older build ran here, and that run's stolen time is not recorded, so a regression cannot be ruled out.

### With faults

The options were `--shrink 16 --schedulers 5 --scale 128`, with `--seed 4711 --fault-every 0` for the same restless clients as at a13b9110. The 33 faults were applied to the machines, and recorded with `waves lab note`.
On average a scheduler's machine had 0.1 to 0.3 of its two cores stolen, and a hosts' machine 0.8 to 2.4 of its eight.

**`one-host` was broken by four downtimes, and the run ended late,** after 2,690 s against a deadline of 1,350. All 9,000 VMs moved, no guest ran twice or was lost, and the other eight promises held.
The ratio was 2.498, with 1,500 aborted attempts. Downtimes were 68 ms at the median and 220 ms at the 99th percentile. Faults excuse five more long downtimes, of up to 2.9 s, which one cut-off leader caught.

| downtime | what happened | at fault |
| ---: | --- | --- |
| 15,135 ms | The schedulers lost power just as the guest stopped. It ran 8.8 s after they were started, and 5 s are allowed. | **the product:** [the election and the new era](../bugs/power-loss-makes-every-agent-rejoin.md) |
| 362 ms | The commit came after 277 ms, and the leader's machine stalled for 73 ms. The destination's machine had 4.2 of its 8 cores stolen. | the machines |
| 303 ms | The switchover was given up after 135 ms, and the source took 168 ms more to resume the guest. Its machine had 5.0 cores stolen. | the machine |
| 302 ms | The commit came after 130 ms. The destination's machine had 5.3 cores stolen, and stalled ten times, for up to 66 ms. | the machine |

| fault | times | for, s | another leader after, s |
| --- | ---: | ---: | --- |
| the leader killed | 3 | 5 | 0.3 to 0.8 |
| the leader frozen | 3 | 5 | 0.9 to 1.1 |
| the leader cut off, twice; hearing nobody, once | 3 | 12; 5 | 1.0 to 1.2 |
| the leader's disk slow, at 20 operations a second | 1 | 30 | 2.8 |
| the leader's file system frozen | 2 | 8 | 1.7, 3.5 |
| all five disks slow; all five frozen; a follower's slow | 3 | 20; 5; 30 | |
| the halls cut from each other | 1 | 8 | |
| a busy agent killed, four times; ten at once; one frozen | 6 | 5 | |
| power lost on all five schedulers | 11 | 6 | 3.4 to 8.1, from the last one's start |

A power loss dropped unsynced writes, and the high-water marks were deleted. The machines did not boot.

**The power losses showed two bugs.** [The lead went round the schedulers](../bugs/lead-goes-round-after-a-power-loss.md), which is fixed. The schedulers were restarted with that fix, and no other change, from the sixth loss on.
[Every agent must rejoin](../bugs/power-loss-makes-every-agent-rejoin.md), which is open.

| power losses | handovers for missing agents | first VM landed, s after the start | budget unused in the next minute, s |
| --- | --- | --- | --- |
| three, with the clients at work | 4, 5, 3 | 50, 40, 111 | 55, 48, 58 |
| two, after the clients had finished | 4, 4 | 33, 53 | 40, 57 |
| five, with the fix | none | 48, 35, 35, 36, 31 | 52, 41, 43, 42, 41 |
| one, with the fix and a profiler | 1 | 21 | 52 |

**Most aborts are the clients' own.** The clients of `--seed` cancel VMs until the deadline, and a cancel calls off the VM's whole declared group. Each of the 1,500 aborts was matched, by its time and its group, with a cause:

| cause | attempts |
| --- | ---: |
| 148 of the clients' 665 cancels | 907 |
| the leader gave up, mostly because a switchover was not ready in time | 362 |
| a power loss | 214 |
| another fault, or a client's pause | 17 |

That probably explains the 1,309 aborts at a13b9110 too, whose records were not kept. These clients also make the run late by design: they keep cancelling until the deadline itself, and their cancels throw away copied memory.

**Why it was so much later than on one machine.** The minutes after the power losses left 529 s of budget unused. Away from any fault, the links carried only 63% of their budget while the clients were at work, and 70% afterwards. Memory was sent 1.293 times.
With the clients' 1.5 commands a second, a leader on two cores is also short of CPU. Once it committed no switchover for 50 s, while a third of its machine was stolen. In a profile of 20 s just afterwards, a third of the deciding thread's
samples were in `AgentRegistry.checkSome`, because each cancel or move of one VM has all 990 hosts checked again. That was not changed.

Two profiles of the leader, and the making of the fixed build's start-up caches, took some of the schedulers' CPU. None of the four downtimes fell in them.

## With faults of every kind, at a13b9110

`waves lab run SITE --shrink 16 --schedulers 5 --seed 4711 --fault-every 60`, on 24 cores of a machine whose others ran small labs. Builds shared
the 24 at times.

**It ended late,** after 1,540 s against a deadline of 1,350, and so exited with 3. The ratio was 1.430, with 1,309 aborted attempts, of which the schedulers
logged 27 as their own. All 9,000 VMs moved through 29 faults, and all nine promises held. Pauses were 34 ms at the median and 246 at most, with none past its limit. The fullest
second had 99.5% of its budget. The lab took 211 s to start, and the machine had over 29,000 of its 32,768 threads in use.

## On one machine

```sh
waves lab run SITE --shrink 10 --schedulers 5 --out DIR
```

At 1535d02, on an otherwise idle 32-core AMD EPYC virtual machine with 125 GiB. The lab chose a scale of 128, and used about half
of the cores. Every promise held, no attempt was aborted, and the first leader led throughout.

| | measured | `simulate --scale 128` | aim |
| --- | ---: | ---: | --- |
| ratio | 1.062 | 1.055 | 1.07 and within 3% of `simulate`, met |
| sent over memory | 1.032 | 1.031 | |
| pause, median | 32 ms | 28 ms | 50 ms, met |
| pause, 99th percentile | 99 ms | 52 ms | 150 ms, met |
| pause, longest | 251 ms | 164 ms | |
| the median agent's CPU, which is idle | 0.2% of a core | | 0.5%, met |
| the leader | 0.89 cores, 807 MiB resident | | 1 core and 1 GiB, met |

CPU and memory were read a third of the way through (`bench/agent-budgets DIR` for the agents). With the busy ones,
agents averaged 1% of a core.

`bench/link-time RUN SIMULATION` says where the two nights differ:

| seconds of all links | measured | `simulate` |
| --- | ---: | ---: |
| the floor | 1,723.0 | 1,723.0 |
| pages sent again, frames and TLS | 61.9 | 65.2 |
| budget unused in a median second | 33.1 | 23.3 |
| the start, the tail and other dips | 11.9 | 5.8 |
| the night | 1,829.9 | 1,817.4 |

The simulator is the one that is wrong here. It has no late acknowledgements, which a real lane must pay for when it hands on its
rate, and its handovers are quicker than those of agents whose code is hardly compiled. Both costs come with each move
and not with its size. At full size and with real bytes the simulated night is 1.04.

### Starting, and an agent's memory

| | commit | measured | aim |
| --- | --- | ---: | --- |
| the whole `lab up`, three runs on an idle machine of the same kind | 5fe5ab6 | 83, 80, 76 s | 90 s, met |
| all 990 ready, in the run with a fault every 30 s | 3a0ec69 | 96 s | 90 s, **missed** |
| all 990 ready, in the runs with restarts | 3a0ec69, 936c086 | 48, 81 s | 90 s, met |
| an agent's PSS, mean and most, a third of the way through the faults | 3a0ec69 | 34.7, 36.6 MiB | 40 MiB, met |

The slow start shared its first seconds with another benchmark, and its agents reach the schedulers through the relays that cut paths.
The first lab after a build takes 15 to 25 s more, to make its start-up caches. An agent that moves VMs with no gap
holds more than these did.

### With a fault every 30 s

`bench/lab-faults hall OUT --site SITE`, at 3a0ec69, on the otherwise idle machine. There were 64 faults of 5 s, every other one on
the leader with the links full. **Every promise held.** All 9,000 VMs moved, at a ratio of 1.120 and with 8 aborted attempts.
Pauses were 30 ms at the median and 93 ms at the 99th percentile. One passed 200 ms: a leader that could hear nobody
caught that guest stopped, for 2.2 s.

| fault | times | link time lost in the next 15 s |
| --- | ---: | ---: |
| leader killed | 5 | 1.3 to 3.6 |
| leader frozen | 5 | 1.5 to 2.3 |
| leader cut off, both ways or one | 13 | 1.0 to 3.3 |
| leader wiped, or put on an old disk | 9 | 1.8 to 2.8 |
| a follower killed, or a busy agent killed, frozen or cut off | 28 | 0.5 at most |
| the halls cut from each other | 4 | 5.7 to 6.0; the night ended within the last one's 15 s |

The aim of 5 s for each failover is met. The machine needs its 32 cores: on 24, at 83a28cb, six pauses broke `one-host` by up to 65 ms,
and this code has not been run on so few.

### When every scheduler restarts

The first 510 s of the night at 936c086, with `kill,all-schedulers` for 7 s in `lab/faults.csv` once a minute, eight times. Each scheduler was held
to two cores of its own as it started, which left 18 for the agents. The run was then stopped, so it has no audit, and the
figures are from the hypervisors' and links' records. None of 1,787 pauses passed its limit: the median was 39 ms, the 99th percentile 129 ms and the
longest 205 ms. No restart caught a guest stopped. Each cost 13.1 to 14.2 s of link time, its 7 s included.

### A tenth of it, not shrunk

`bench/cut-site SITE OUT --hosts 60`, then `lab run` with `--schedulers 5 --scale 256`, at b0f2839 on eight to ten cores of the
same machine, beside other work. Its 893 VMs took 1,817 s on all four links: a ratio of 1.056, against 1.050 simulated. Pauses were
37 ms at the median and 91 ms at the 99th percentile. Every promise held.

### The links' records against a packet capture

`bench/capture DIR` counted 30 s of the run without faults with tcpdump. Each budget is 3,500 MB a second.

| link | captured GB | recorded over captured | fullest second, captured MB | recorded MB |
| ---: | ---: | ---: | ---: | ---: |
| 1 | 102.30 | 1.00000 | 3,478.2 | 3,479.1 |
| 2 | 101.91 | 0.99997 | 3,472.2 | 3,473.3 |
| 3 | 102.19 | 0.99998 | 3,480.0 | 3,481.0 |
| 4 | 101.26 | 1.00002 | 3,476.3 | 3,477.6 |

## On eleven machines

Each scheduler had a 2-core virtual machine, and the hosts six with 8 cores, one command on each.
Three schedulers stood in the hall that was emptied. The machines were about 2 ms apart, through tunnels that use their
cores, and such machines differ in speed by up to a factor of two. The hosts' clocks were kept within a millisecond.
This is at 83a28cb, with `--shrink 20 --schedulers 5 --scale 128`.

All 9,000 VMs moved, with 12 aborted attempts, 59 s after the shrunk deadline. Five promises held, and no guest ran twice.
**`one-host` was broken by 19 pauses**, all of which came with the six power losses:

- Two of the losses caught stopped guests. Two guests ran again 3.6 and 3.7 s after the last scheduler had been started.
  The third ran after **5.2 s**, and 5 s are allowed. After a reboot every scheduler must be heard,
  and the slowest machine took 4.6 s to answer.
- **18 guests were paused for 0.32 to 0.50 s**, against a limit of 0.3 s, between 8 and 31 s after a restart. The audit excuses
  only the first 5 s. The leader's code was cold then, and it had up to 990 handshakes to make on two cores.

That commit has neither the paced handshakes nor the wait after a restart. They have been tried
only on one machine, so this run's verdict stands.

| | measured, with the faults below | `simulate`, with none |
| --- | ---: | ---: |
| ratio | 1.322 | 1.071 |
| sent over memory | 1.044 | 1.032 |
| pause, median and 99th percentile | 39, 221 ms | 28, 52 ms |
| the same for the 4,004 pauses from a minute after the last fault, and their longest | 31, 75, 178 ms | |
| all agents ready, the making of start-up caches included | 88 s | |
| the last leader | 0.58 cores, 402 MiB | |

The faults were applied to the machines themselves, and recorded with `waves lab note`. A slow disk did 20 operations a
second, so a sync took about 0.4 s. A power loss killed the processes and dropped unsynced writes, and the high-water marks
were deleted as a reboot would void them. The machines did not boot again, so the programs' files were still in memory.

| fault | for, s | link time lost, s | pauses over 300 ms |
| --- | ---: | ---: | --- |
| the leader's disk slow; another led after 1.5 s | 30 | 2.5 | one of 0.32 s |
| a follower's disk slow | 30 | 0.5 | none |
| the leader's wall clock an hour ahead | 22 | 0 | none |
| the leader partitioned from all others | 12 | 1.8 | none |
| the halls partitioned from each other | 8 | 8.6 | none |
| all five disks slow | 20 | 13.0 | 13, of up to 0.44 s |
| power lost on all five schedulers, until the last was started; six times, a minute apart | 7 | 13.1 to 15.2 each | three of 10.7 to 12.5 s, and the 18 above |

`bench/link-time RUN SIMULATION` says where the two nights' time went:

| seconds of all links | measured | `simulate` |
| --- | ---: | ---: |
| the floor | 861.5 | 861.5 |
| pages sent again, frames and TLS | 40.6 | 35.2 |
| budget unused in a median second | 101.8 | 22.0 |
| the faults | 112.1 | |
| the start, the tail and other dips | 23.1 | 4.1 |
| the night | 1,139.2 | 922.8 |

Less its faults, the night's ratio is 1.192, which is 11% over `simulate`. The simulator is the one that is wrong for this
network. Unused budget goes with the number of moves and not with their size: handing a rate to the next move takes several round
trips. Unshrunk, the same 102 s would be 0.6% of the night. Three runs on other machines of these sizes left 68 to 82 s unused,
and why this one left more is not known.

## Not measured

- Power lost on a host's machine, or a skewed clock there: the stand-ins and their records would share the fault.

## A compressed hall runs out of threads

`waves lab run kestrel-real --shrink 10 --schedulers 5 --scale 256`, at a5b7a042, on a 32-core machine that other labs and builds shared. It had moved
4,522 of 9,000 VMs in 544 s when a stand-in hypervisor could start no thread, which ended the run unaudited. The machine's `kernel.pid_max` is 32,768.

The first guess was a thread lost with each move. A lab of 14 agents showed none: each had 24 threads before 123 moves, 30 just after, and 24 again 13 s later.
The lab had reckoned with 20, so it began a run that had too little to spare. It now counts 25, and four more where memory is compressed.
That the limit was `pid_max` is an inference from these counts.
