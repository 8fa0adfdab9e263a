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
