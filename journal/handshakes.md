# Handshakes against switchovers

## The problem

Two whole halls broke `one-host` by long pauses, and nearly all of those came within half a minute of a scheduler's restart: six on 24 cores of
one machine, and 18 on eleven machines with two cores for each scheduler. Three failovers of the first also lost over 5 s of link time.
In each, commits had taken 200 to 300 ms with no slow one before to warn the leader (turns.md).

A hall of 9,000 VMs on 33 agents lost only 1 to 3 s in the same failovers, on four busy cores. So the cause went with the number of agents, and not
with the plan or the ledger. A restarted scheduler is dialled by all 990 within 0.4 s.

## What was changed

| change | why |
| --- | --- |
| A scheduler that does not lead spreads a crowd over 7 s (1d63e44). | It has no use for its agents yet. It took 128 at a time on 32 cores. |
| A lab's scheduler sizes its pools for four cores (1d63e44). | Told that it had 32 while it had 4, a scheduler stood still in collections for 50 to 150 ms, and once for 250 as its heap grew. |
| Handshakes run on platform threads (d0c4226). | An agent has one carrier thread, and a virtual thread is not set aside while it computes. Orders to stop and resume waited behind the curve arithmetic. This was found by reading. |
| A leader that 100 agents reach after its election stops no guest for its first 10 s (936c086). | See the last two rows below. |

The first three went in together, so their shares are not known. The first row below also had fewer cores than the second.

| whole hall, one run each | pauses | over 300 ms with no excuse | p99, ms | link time lost, s |
| --- | ---: | ---: | ---: | --- |
| a fault every 30 s, before, on 24 cores | 9,000 | 6 | 229 | 1.6 to 11.1 a failover |
| the same with the first three changes, on 32 | 9,000 | 0 | 93 | 1.0 to 3.6 |
| eight restarts of all five, two cores each, first three changes | 1,838 | 1 (311 ms) | 147 | 12.8 to 14.2 a restart |
| the same with all four | 1,787 | 0 (205 ms at most) | 129 | 13.1 to 14.2 |

In the third row, five of the seven slow switchovers came 7.4 to 9.4 s after a restart, while the followers were still taking agents in. One
pause against none proves little. That those five went is the better evidence. The wait costs almost no link time, since a move that waits hands on its rate.

## Not chosen

- A fixed 100 handshakes a second. Ten thousand agents would pass the 10 s that each waits, and dial again and again.
- A longer memory for slow commits. A cold leader's would then count as usual, and the rule that lets a slow log through would apply.
- Keeping a large group running while one of its hosts opens lanes. On the four crowded cores, each of three groups that was called off had one host
  that stopped its guests 110 to 170 ms late, and one of those hosts was starting moves. Such groups still overstayed there, by up to 74 ms. No whole hall on 32 cores has shown it.

## Wrong guesses

- That snapshots held up the log. They are written beside it.
- That moving handshakes off the carrier would cure the late stops on four cores. It did not.
- That spreading would cost nothing. `bench/ten-times` dials 48 agents at a time, so no crowd forms, and its start now takes 110 s.
