# When not to stop a guest

## The problem

Guests overstayed 300 ms with no fault near: on two cores in the demo's hall, and when hundreds of slow moves ended
together. Each step of a switchover was traced on two cores, in milliseconds from the order:

| | stop | ready | commit submitted | applied | running |
| --- | ---: | ---: | ---: | ---: | ---: |
| a group of four, while a scheduler restarted | 8 | 114 | 156 | 316 | 372 |
| a lone VM, in a calm spell | 2 | 11 | 22 | 55 | 63 |

The guess had been the final copy or the disk. A sync took 0.8 ms. The long step was the commit, which costs about
10 ms of CPU over three cold JVMs and a dozen hand-offs between threads. Proofs took 32 ms at the median and 306 ms at
the 99th percentile. Up to `READY` the source can give up by itself. After it nothing can, so the only defence is not to
stop the guest.

## What was tried

The leader commits a proof several times a second anyway, and the slowest of the last second foretold the next
decision to within a factor of about two.

| rule | the demo's hall at 300 ms on two cores: longest pause of each run, ms |
| --- | --- |
| none | 662, 336 |
| wait while the log is slow, unless it has been so for 3 to 6 s (276a111) | 322, 454, 381 |
| the same, for 8 to 16 s | 593, 278, 207 |

Other changes landed between the rows, and the runs are few, so the table shows only that the rule is no cure. What is
left are commits that turn slow after the stop, just as a restarted scheduler shakes hands with the leader.

- The first version let the figure fade with time. A log that took 350 ms for every commit then looked quick enough
  between two of them. It now fades only as quicker commits are seen.
- A fixed threshold would make every switchover wait for ever on a log that always takes 80 ms, though 300 ms has room
  for that. So a speed that has lasted becomes the usual one, up to 70% of the limit.
- A move that waited kept its 10 Gbps. In a simulation with a slow spell of 7 s the night grew by 5.0 s. With the rate
  handed on (fbbaf97) it grew by 0.8 s.

## A few at a time

Each switchover frees a rate, and so begins a move with its handshakes. A window that grows and shrinks with the
pauses was considered. A fixed eight was enough: a slow machine takes longer over each, and so lets fewer through.
Eight at 40 ms each are 200 VMs a second, twenty times what 90,000 VMs need.

## The price

On a machine that stays short of CPU the rule trades time for pauses. With 990 agents squeezed onto 16 cores,
switchovers stood still for 10 to 25 s at a time.

## One gate, and a window that is earned

Five classes had come to decide whether a guest may stop, and one of them was a timer: no stop for 10 s after a crowd of agents had
arrived. On separate machines the long pauses came as it ran out (handshakes.md). `StopGate` replaced them (1a76c77), and goes only by
what the leader has measured.

The fixed eight is now the top of a window that starts at one. A cold leader had stopped eight at once on the strength of a few quick
proofs, which say nothing of the hosts or of code that has never run. A switchover that leaves half of its slack does. The window
grows only while it is full, since one guest at a time proves nothing about two.

Steering and status reads run on the thread that decides. Moving them off it would need a copy of every move for each round. Instead each
is timed, and one that has lately taken over 10 ms, or has a new plan to take in, waits until no guest awaits a decision. Never steering
inside a pause was not chosen: a rate comes free at `READY`, and would then idle for every commit.

## Slack

A guest that did not converge with a 20 ms final copy was given 170 ms, and every switchover was allowed 250 ms whatever its copy.

| change | gain | simulated ratios |
| --- | --- | --- |
| a middle length of 100 ms, where it is enough (d96caab) | 70 ms more slack for those guests | `write-heavy` 1.0912 to 1.0899, `six-hundred` 1.1425 to 1.1442; `chatty`, `forty-group` and both `fourteen` sites the same |
| give up after the copy and 70% of the rest (ec2e059) | 84 ms for the commit and the resume after a short copy, not 50 | |

Other changes landed between the runs in the first row. The longest copy stays, since some groups converge with nothing shorter, and it is
still the longest pause of `chatty` and `write-heavy`: 173 and 179 ms.

## The demo at 300 ms

The demo kept two cores 82% busy, and its first switchover took 200 to 260 ms where later ones took 30 to 90. The guess was class loading.
A log of it showed 32 classes in the leader and a few elsewhere. The time went in two other ways:

- A dozen compiler threads were at work, and each of a commit's hand-offs waited behind them. On fewer than eight cores they now run at nice 12.
- The serial collector stopped each scheduler for 0.16 and 0.32 s as its classes grew, and for up to 0.18 s to copy what its start had left.

`forty-group` was not cured so. Its 40 held members keep four cores full before the stop, and the stops alone spread over 180 to 250 ms.
On eight cores one such switchover took 224 ms, so the lab was made to count 20 ms of a core for each member. That was too little: of seven more runs on seven or eight
cores of shared machines, three had guests past the limit. It then counted 30 ms, and refused the site on fewer than ten cores. [large-switchovers](large-switchovers.md#on-four-cores) has how it came to run on four.

### What else was tried for the demo

Each variant ran on two cores of each of fourteen virtual machines, beside the others. The machines share their processors, and two of them were
slow throughout. Rows in one block ran at the same time.

| | runs | broke `one-host` | verdict |
| --- | ---: | ---: | --- |
| the changes above | 14 | 3 | |
| hosts and links at nice 5, so that the schedulers go first (8084d68) | 14 | 1 | kept; the counts are too small to prove much |
| the same at nice 10 | 14 | 2 | |
| | | | |
| nice 5 again | 14 | 2 | |
| that, from start-up caches, which take 20 to 38 s to make | 14 | 6 | no gain, so start-up was not the cause |
| | | | |
| nice 5, and a log that must be calm (b19f36e) | 28 | 2 | kept; both were on the slow machines |

Most failures were the first switchover, 9 to 12 s into the night, and the logs showed why the gate had let it through. A log that had been
no quicker for 8 s was taken as usual, and a log that is warming up is always at its quickest so far. So that too was a timer. It now takes two
whole spans, and a leader that has seen no switchover go well also wants its slowest recent commit within 30 ms of its quickest.

Another 21 demos on that code, three on each of seven of those machines, held 20 times. So it is 46 of 49, on processors that were shared. No idle machine was to be had.

Three sets of ten followed on two pinned cores of one 32-core machine whose other cores were busy. At 54ff3ed nine held, and one paused for 314 ms
at a load of 52. At dd61c39 nine held, and one paused for 309 ms at a load of 77. At 17af379, at loads of 12 to 43, all ten held, with 269 ms at most.

At f029ca9 it held in only 16 of 33 runs on 2-core virtual machines, and in 8 of 10 on pinned cores at loads of 80 to 127. The lab had just put hosts' commands at nice 1 and their streams
at 7. That is not the cause: in turn on the same machines, 9 of 21 held with it and 8 of 21 without. Some of those runs took half as long again as usual. No earlier build ran beside them,
so slow machines cannot be told from a regression.

### With compression, the hall rests

It was a regression. On eight 2-core virtual machines that ran both builds, 28cf139 held on all and 0864410 on six. Each thread's processor time showed why. With compression
all fourteen moves run at once, where seven had. Their frames, batches and pages took about 1.1 cores, and both cores stayed full from the killed scheduler's restart to the last
switchover. The old build had been at 1.3 to 1.6 cores for its later switchovers. In the two long pauses that were taken apart, the final copy was sent within 35 ms, and the wait
was for the decision, while the restarted scheduler was still starting. A log that is always slow is taken as usual, so the gate let them through.

The rows ran one after another on twelve such machines, which differ in speed by a factor of three, and from minute to minute. The first two took turns, and so did the fourth and
fifth. The three slowest machines finished no run of 28cf139.

| | runs | held | median pause, ms | longest, ms | aborts | median night, s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 28cf139, which does not compress | 10 | 10 | 73 | 222 | 0 | 44 |
| 0864410 | 11 | 6 | 120 | 667 | 20 | 47 |
| that, with all processes in one session | 24 | 17 | 104 | 499 | 37 | 51 |
| all other moves rest in a pause if commits take over 30 ms, and ahead of it for 2 s in 10 if over 50 ms | 14 | 12 | 63 | 616 | 13 | 49 |
| they rest in every pause, and ahead of it for 2 s in 2.5 if commits take over 50 ms | 14 | 14 | 48 | 226 | 0 | 52 |
| the same as kept (366cc3a, before its last rebase) | 26 | 26 | 50 | 183 | 0 | 47 |

- The third row was a wrong guess. The lab starts each process in a session of its own, and these kernels share the processor by session, so the nice values above rank only the
  threads of one process. Making them count between processes was no cure.
- The fifth row changes two things at once, and they were not measured apart.
- The rule is a large group's right of way ([large-switchovers](large-switchovers.md#on-four-cores)), for any unit and the whole hall. Only a lab with all its hosts on fewer than four
  cores uses it. On separate machines other hosts' streams do not delay a commit, and resting them would only idle the links.
- Its price is that switchovers go one at a time, and that each may idle the links for 2 s. That was not measured for a hall of hundreds on two cores,
  where it would be higher.

At 366cc3a it also held ten times in ten on two pinned cores of the 32-core machine, at loads of 40 to 62, with 167 ms at most.
