# Leases and allowances

## The problem

The budget is about bytes on the link in any second, under any failure. The time target leaves about
1.3% over the bytes that must be sent (1.027 on `kestrel`, against 1.04), and headers, allowances and
every handover between two moves have to fit in it. A move lasts 15 s on average, so 15 ms of idle
link at each handover is 0.1%, and ten times that in a run shrunk by 10.

## Options

These were weighed on paper. Only the chosen ones were built.

| question | option | why, or why not |
| --- | --- | --- |
| what a grant waits for | a commit of its own | A commit of 2.5 ms at each change of rate, and the log grows with every handover. |
| | **any request already proved** | The lease counts from the request, so any number of answers to it end before a new leader's wait does. A handover is one message each way. |
| what an allowance covers | burst and unacknowledged bytes, each with its own cap | Pays for both though they are never both full. |
| | **their sum** | One cap. A lane starts with no tokens, so closing one lane and opening another within a second adds nothing. |
| what an allowance is logged for | the attempt, at admission | A move may use any link, so it would count on all four: about 1% of the budget for twelve streams. |
| | **each lane, riding on the entry that proves leases** | Sized to the lane's rate: 0.5% in all at a window of 5 ms, however many streams there are. |
| which links a move uses | all, in proportion to room | No packing, but 600 slow moves would hold 2,400 lanes, each with its least allowance. |
| | one | 3.5 GB/s of budget holds 2.8 streams of 1.25 GB/s, so every link needs a slow third stream. |
| | **those it has, then the emptiest** | Slow moves take one lane. Fast ones open up to four ahead and take what comes free. |

## What it costs

The first run of `kestrel` in the simulator, twelve moves at once, had a ratio of 1.0458 for 1.0347 in
bytes. So the control plane and the wire together took 1.1%. The fullest second used 99.5% of its
budget.

## A fixed window was not enough

The whole hall on eleven machines, shrunk by 40 and with a fixed window of 12 ms, had a ratio of 1.46 for 1.05 in
bytes, with about 25 s of faults in it. On one busy machine, late acknowledgements cost 4.4% of the leased bytes at
5 ms and 2.5% at 10 ms. The leader already hears what each lane carried, so it now widens the window while busy lanes
forgo more than the window costs (9b077b9). [across-machines](across-machines.md) has the later runs.

## Wrong guesses

- The leader's own monotonic clock was trusted to end a lease. Seeded faults made it leap, a cut-off agent's lease
  was given away early, and a link carried 121% of its budget (fixed in a98bad1).
- A grant was first meant to be the host's whole lease, so that an empty one would announce a new
  leader. That would have closed every lane at each failover. An attempt with no order now runs out
  the lease that it has.
- An acknowledgement of a later grant does not prove that an earlier, lower rate arrived, once the
  attempt is decided and left out of grants. A decided attempt's rate is freed only by a closed
  stream or by expiry.

## Cheaper handovers

The whole hall, shrunk ten times, simulated at 1.071 with a scale of 256 and at 1.060 with 128. That left nothing for
real processes under the aim of 1.07. `bench/link-time` put the loss in frames and in unused budget. Each row adds to
the one before.

| change | scale 256 | scale 128 |
| --- | ---: | ---: |
| log a lane's allowance ahead, so that a handover needs no commit | 1.070 | 1.060 |
| an open lane with no rate holds a sixteenth of the least allowance | 1.067 | 1.059 |
| moves that share two links swap their slivers (8df1613) | 1.060 | 1.055 |

- The first was expected to matter most, and did nothing that the simulator can see. It stays for real logs, where a
  commit takes 6 ms or more and not 3.
- Eleven moves had 35 flowing lanes between them, since a rate is handed on in whatever pieces it was held. With swaps
  they have 17, and their frames are twice as long. Nothing is swapped where frames are full anyway, as with real bytes.

## Making up for stalls

The whole hall missed its aim of 1.07 by 0.004, with 2.7% of the budget unused. Counters patched into the buckets and
the leader's book said where that went, on two links and a tenth of the hosts:

| where | % of the budget |
| --- | ---: |
| allowances, at a window that had grown to 8.7 ms | 1.1 |
| tokens lost to a late ack or timer | 0.9 |
| rates between two holders, and tokens left at a close | 0.6 |
| kept for dialling | 0.2 |

A round trip took 1 ms at the median. About once a second each stream had one of 8 to 25 ms, mostly because a pump
waited for a core. So the window was being sized for rare stalls, and paid for all the time.

| option | result |
| --- | --- |
| compilers at the lowest priority | No gain. |
| shorter frames, 3.5 to an allowance | 0.15% for nearly twice the frames. |
| scale 64 | No gain. |
| less kept for dialling, and a shorter memory of the allowances' peak | 0.1% in the simulator. |
| no charge for the allowance of a lane that keeps an exact sliding second | Not built. It would also save the 0.5% of the least window, but changes the leader's book and the simulator's lanes. |
| forget stalls after a second, and never count on the rate to come | Not built. Safe with no word to the leader, but it recovers about 3 ms a second, and only on lanes that live longer. |
| **spend the lost tokens later, and owe them at a handover** | 83f2c3b against 43774b4, in turn on an idle 32-core machine, 441 VMs shrunk ten times: 1.071, 1.067, 1.070 against 1.064, 1.061, 1.062. The window stays near 5 ms, and CPU is the same. |

What went wrong on the way:

- The first version made up for 25 ms. The audit allows bursts of 20 ms over the room, so it became the 17 ms that the
  widest window already had.
- A review found that a leap of the agent's clock paid a lane's debt with time that never passed: 103% of a lease in one
  second. 1a000d6 trusts no gap over 20 ms.
- With leases full, the links' records became too coarse. An unshrunk tenth was stopped after 17 minutes, in which a
  second had surely held 99.65% of its budget and possibly 100.08%. The audit would have said `unknown`. Its rule stayed. The
  dialling share, which 43774b4 had halved, went back, and the record got finer. A higher priority did nothing for the
  relays' stalls; a core each cut those over 2 ms from about 2,000 a minute to under 100.
- Small labs have no cores to give. One of five QEMU runs on a busy machine then ended `budget` `unknown`, with a relay
  stalled for 18 ms. Such labs now spare a second window, which is all that a stalled relay can blur. Taking the relay's
  reading time as exact would have cost nothing, and was rejected because it would weaken the audit everywhere.

## A budget lowered behind a cut

Seed 5273 of the wider operator broke `budget`: the halls were cut apart, the budget of a link was lowered to 50 MB/s, and
15 s later the cut healed and 53.8 MB landed at once. Only a leader closed stalled lanes, and these sources could hear none.
It was first written off as a limit of the promise, since no scheduler can recall such bytes. But the source can. It now
resets a lane that has had no answer for a second once its lease has lapsed, and the kernel drops what it held. That is
within 1.75 s of the last grant, and a lowered budget has 3 s. An ordinary failover resets nothing, since its lanes are answered.
What is left is an agent that is frozen and cut off at once. Refusing a budget below the logged allowances was not
built: it would deny the operator a cut in the budget just when the network is in trouble.

That change stopped a night for good in seed 8431. A source whose copy had not begun, and which had no lanes, stopped polling
its stream. The next leader then never got the fresh word on which it frees those lanes' logged allowances, and gave the links
no rate. The same could follow any failover just after a leader had closed such lanes. A source now polls for each new leader,
and for as long as it lives once it has closed a lane unasked.

## The margins and the second guards

- The agent counts the 1.5 s from when it sent its request. The leader counts 1.67 s from when that request arrived,
  which lets the agent's clock run 10% slow.
- A leader cannot tell a leap of its clock from having been frozen. So a gap of over 0.15 s in its work does not count
  towards the end of any lease.
- A leader must prove that it still leads: it answers a request only after a later log entry has committed (`Prover`).
  Status reads wait for the same proof. Ratis's own reads are not used, because a frozen or cut-off leader goes on
  serving them.
- A new leader grants nothing for 1.67 s, by when the old leader's leases have lapsed. It commits and aborts at once.
- A rate is lowered at once. It is raised only into what has been released or has expired, on the links, both hosts, both
  racks if they differ, and the stream. A link over its limit takes rate from the newest moves first, and last from final copies, which
  are spared for their first 0.5 s. One that then runs out of time is given up, and its guest resumes.
- An agent whose reports show that its clock runs fast is given its rates that much lower (`AgentClock`).

As a second guard, the leader adds up each round of grants before it sends any, and takes back a round that would pass a
budget. An agent also refuses a grant that takes its own traffic past one.

An allowance is the lane's rate times the path's measured round trip plus a margin (`Window`). The margin is 5 ms, and
grows up to 50 ms while it holds lanes back. Each millisecond costs 0.1% of the budget, and 0.4% past 22 ms, where a step
is [kept only if the links then carry more](where-the-time-goes.md#what-was-changed).

A lowered budget is in force once the allowances that are still out fit in it. If it is under 5% of the link, each
destination must then reset that link's connections too, which drops the replies that a cut holds. The command's answer
waits for both (`LoweredBudgets`).

Only streams measure the round trip. A figure that no stream has renewed lapses after 30 s, and each later one after
twice as long, up to 5 minutes. VMs that it blocked are then tried again.
