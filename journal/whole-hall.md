# Measuring the whole hall

## The problem

The simulator's ratio counts only if 990 real agents match it. A run takes half an hour, and one machine holds only
one, since each needs about 20,000 threads.

## The runs

| run | machine | outcome |
| --- | --- | --- |
| a tenth, shrunk 10, scale 1,064, window 15 ms | 7 machines | 1.134, all held. `simulate` gave 6.0 for the same site: a group that never committed, in the dispatcher of the time. Here the real run was right and the simulation found the fault. |
| whole, shrunk 40, with faults | 11 machines | 1.458, all held. It led to the window that grows (leases.md). |
| whole, shrunk 10 | 32 cores at a load of 150 to 300 | Stopped after 6 minutes, heading for about 1.25. Each scheduler held 1.1 to 1.2 GiB, which led to the small default heap. |
| whole, shrunk 10, drawn faults and restless clients | 32 cores at a load of 200 to 300 | Stopped after 4 minutes, with 2% moved, and not audited. Elections took up to 25 s, through many terms. The schedulers had under half a core each. |
| whole, shrunk 10 | 32 cores at a load of 30 to 60 | 1.084, all held. |
| whole, shrunk 10, a fault every 30 s | 22 to 28 cores shared with other work, then 16 | Two runs, stopped after 1.5 and 5 minutes at half speed, and not audited. The hall needs 12 cores when steady, and twice that while 990 agents shake hands with a restarted scheduler. |
| whole, shrunk 10 | 24 cores alone | Stopped after 5 minutes, with 95.4% of the budget flowing. See below. |
| whole, shrunk 10 | 24 cores alone | 1.074, all held. |
| whole, shrunk 10, a fault every 30 s | 24 cores alone | 1.163, all held. |
| a tenth, not shrunk, with stalls made up for (leases.md) | 8 to 10 cores | 1.056, all held. It was 1.070 before. |
| whole, shrunk 10, a fault every 30 s | 20 cores and four for the links, with the other eight busy | 1.175. Six pauses broke `one-host`, and three failovers lost over 5 s. See below. |
| whole, shrunk 10 | 32 cores alone | 1.062, all held. Ready in 114 s, against 85 s before. |
| whole, shrunk 10, a fault every 30 s, with handshakes paced (handshakes.md) | 32 cores alone | 1.120, all held, and no failover lost over 3.6 s. |

## Choosing the scale

At the largest scale that the lab allows, frames are a few kilobytes and TLS and framing take about 2.5%. Frames cost
CPU and bytes hardly do, so the lab now takes 128 for this site on 32 cores.

## Where the last points went

In the stopped run 98.3% of the budget was leased and 95.4% flowed.

| guess | how it was checked | result |
| --- | --- | --- |
| full collections in mid-stream | the collectors' logs of 40 agents | Wrong: young ones took 1.4 ms, and full ones came only after a move. |
| something periodic | the flow, folded on 2 s | One 50 ms slot had 78%. All agents drew the same identity hash for the phase of their keep-alives, so a thousand woke at once. Worth 0.5%. |
| large groups | the flow around each stop | 75 to 85% for 0.2 s after 16 or more stopped, since no rate changed hands meanwhile. Now only admissions wait. |
| handovers | status polled beside the flow | Dips go with members being parked, at about 60 ms of one stream each. Left as it is. |

Releasing a lease at the last byte sent, and not at the confirmation, might give 0.3% more. It was not built: it would be
0.03% of a real night, and a lane that then had to send a frame again would have no rate.

## What the second run with faults showed

- **A split vote cost 9 s.** Two of the four survivors stood in one term, and the next leader came in the term after. Ratis
  logs nothing at our level, so the rest is from reading: a candidate with one vote waited out its patience, up to 4 s, for a
  majority that could no longer come. c71d744 counts refusals, and gives up at once.
- **Commits took 200 to 300 ms** in the two switchovers that overstayed. The run before had four more cores for its agents and
  schedulers, and held. Its repair elections also stalled every move during much of a restarted scheduler's handshakes, and its
  schedulers used the optimising compiler sooner. Which of the three matters was not separated. handshakes.md has what was done about it.

## Wrong guesses

- That a high priority would make a crowded machine good enough. It did not, and two runs were lost to it.
- That a site with no `mtu` was charged for headers at the interface's. Nothing was charged, so a real link could have
  carried 8% over its budget, and the lab could not show it, since its links leave headers out by the same rule. It
  was found while writing down what the figures assume. A real path now pays for 1,500-byte packets unless the site
  says otherwise.
- That giving the links four of 24 cores was free. It was meant for 32.
