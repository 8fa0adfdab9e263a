# Earlier whole halls on real processes

Each run is of the commit that it names, or of the code of its day. [The manual](../../docs/performance.md) has the current figures.

The `kestrel` site in the lab: 9,000 VMs, 990 agents that are each a process, 5 schedulers, four links,
and TLS everywhere. Each figure is one run.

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
