# The whole hall across machines

The first run on eleven machines gave a ratio of 1.458 for 1.050 in bytes, and nobody knew why. Its
records were not kept. Four more runs used machines of the same sizes, and `bench/link-time` was
written to split a night into its parts.

| run | ratio | `simulate` | unused budget, s | in `simulate` | faults, s | unexplained pauses |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| shrunk 20, at 18e804d with b5122d2's options | 1.204 | 1.076 | 78.5 | 21.7 | 46 | 2, of 0.4 s |
| shrunk 40, the first run's faults, at 6cf954a | 1.322 | 1.110 | 81.9 | 23.9 | 23 | 4 of 0.3 to 0.4 s, and one of 22.9 s |
| shrunk 20, at 08e5ad2 | 1.190 | 1.071 | 68.1 | 22.0 | 45 | one of 14.9 s |
| shrunk 20, six power losses, at 83a28cb | 1.322 | 1.071 | 101.8 | 22.0 | 112 | 18 of 0.3 to 0.5 s, and one of 12.5 s |

## The ratio

In the first three of them, unused budget is about the same number of seconds whether the night is 570 s or 1,030, and in the
simulator it is 22 to 26 s at a shrink of 10, 20 or 40. So it is a cost for each of the 9,000 moves.
That it is the handover of a rate is inferred from this and from the protocol; no handover was traced.
At a shrink of 40 it is 19% of the floor, and faults that last real seconds are 5% more. That accounts
for 1.32. The rest of 1.458 cannot be assigned without the records; that run's window could not grow.

The third run already had the next move's allowance [logged before its turn](leases.md#cheaper-handovers),
which saves a commit in each handover. What is left would be 0.4% of a real night. The fourth run left half as much again unused.
Its machines, its code and its faults all differed, and the cause was not found.

## A slow disk

Ratis commits nothing that its leader has not synced, and the leader gave up only when its disk hung.
It now compares its sync with the followers' (a6eedca). On real machines it stepped down in 1.7 s, and
won the next election, since its disk had caught up once nothing was being written. That cost three more
terms and 5.7 s of link time. With 812084a it stands last for a minute, and the same fault costs 1.7 s.

With all five disks slow there is nobody to hand over to. The leader stops no guest while commits are
slow, but a throttled disk is quick in bursts. In all three runs with that fault it was taken in twice, and guests paused
for up to 1.1 s. That is left open.

## Pauses that no fault explained

The guess was that handshakes were starving a new leader. The collector's log showed a full collection
of 0.28 s at one of the pauses, by a serial collector that the launcher never chooses. On a machine with few cores
the lab gave its schedulers the stand-ins' options, with no optimising compiler either (fixed in
9a31a76). The third run had no such pause, and no collection over 64 ms.

The 22.9 s was a source whose guest was stopped when the power went. Its handshake waited behind those
of 990 other agents until it timed out. Such an agent now dials far more often than the rest, and so is
near the head of the queue (0162b25).

## A stopped guest after a power loss

The third run's 14.9 s ended 7.7 s after the last scheduler was started. The guess was that its destination had dialled late,
and e6f9d90 had it dial sooner. The schedulers' logs put the time elsewhere:

| step | s |
| --- | ---: |
| the JVM's start, and loading the log | 2.7 |
| the first polls, whose handshakes shared two cores with those of 990 agents | 1.7 |
| the election, in which two stood | 0.8 |
| replaying the log, still among those handshakes, until a replica could tell the destination | 2.5 |

`bench/ten-times --power-cut` was written to repeat it, with 1,000 agents and each scheduler on one core of a busy machine.
The agents had one core too, but for the last row. Seconds until the guest ran, for each cut:

| | s |
| --- | --- |
| 481c44d's schedulers, with agents that dial first | 25.1, 18.4, 9.6, 9.0 |
| such agents say so in their hello, and the others' handshakes wait | 8.6, 6.8, 6.8 |
| the API waits too, and a snapshot every 5,000 entries for 20,000 | 6.3, 5.4, 5.6, 6.6 |
| a snapshot every 2,000 (83f2c3b) | 8.0, 7.3, 5.9, 4.2 |
| the wait lasts while a source still asks, and holds the first plan back (e32cec6) | 9.5, 5.6, 4.3, 5.2 |
| the same, with four cores for the agents | 5.5, 4.5, 5.5, 5.8 |

Only the first step stands clear of the noise. The slow first cuts were probably the agents' own cold process.
The lab had also left out the launcher's thresholds for the optimising compiler, which cost each start 1 s of CPU.

| option | verdict |
| --- | --- |
| other agents wait a fixed time before they dial | Every restart would pay, with a stopped guest or none. Not built. |
| a byte before TLS to mark a pressed agent | An older scheduler would refuse it. An offered application protocol is ignored there. |
| TLS's own callback for that offer | It comes once the handshake has begun, and only for peers that make an offer. The hello is read ahead instead. |
| keep the commit index, and replay before the election | It would hide about 1 s. But after an operator had vouched, a returning replica would announce outcomes that the cluster had lost. Not built. |
| higher thresholds for the first compiler | No gain at five times, and a loss at fifteen. |

On separate machines the guests then ran after 3.6, 3.7 and 5.2 s, so **the limit was still missed once**. In that restart the slowest machine
took 3.0 s to load and 1.6 s more to answer a poll, and the guest ran 0.6 s later. The rule needs all five after a reboot,
so what is left is one JVM's start and its first handshakes.

## Left open

- Repeating the power loss showed a second fault. After three of the six restarts, a cold leader stopped guests, up to eight at once,
  and 18 overstayed by up to 0.2 s. That handshakes and compiling starved it is likely, but no profile was taken, and the raised compiler
  thresholds may have a part in it. A leader that stopped one guest at a time until it was warm was not tried.
- With no stopped guest nothing holds the handshakes back, and a leader once took 10.9 s to serve.

## Thirteen machines, after the switchover's path was cleared

Each of five schedulers had a 2-core virtual machine, and the 990 agents eight with 8 cores. Three schedulers stood in the hall that was emptied. The machines were about
2 ms apart, through tunnels that use their cores. They share their processors with other work, and differ in speed by up to a factor of two. Their clocks were kept
within a millisecond. Both nights are `kestrel` at e34bb8d, with `--shrink 10 --schedulers 5 --scale 128`, one run each. handshakes.md and turns.md have the changes.

| | no fault | the faults below | `simulate` |
| --- | ---: | ---: | ---: |
| promises | all held | all held | |
| ratio | 1.089 | 1.214 | 1.053 |
| sent over memory | 1.032 | 1.040 | 1.031 |
| pause, median and 99th percentile, ms | 35, 81 | 38, 122 | 29, 52 |
| pauses past the limit | 0 | 10, all excused by a fault | 0 |
| aborted attempts | 0 | 2 | 0 |

The aims of 1.08 and of 3% over `simulate` are **missed**, by 0.009 and by 0.4 points. The links carried 95.2% of their budget, and that is nearly all of the gap: 79 s unused in
median seconds, 62 s sent again or as frames, and 14 s of dips.

| fault | for, s | link time lost, s | pauses over 300 ms |
| --- | ---: | ---: | --- |
| power lost on all five schedulers, until the last was started; ten times, a minute apart | 6.6 to 6.9 | 11.1 to 14.8 each | one guest was caught stopped, and ran 2.8 s after the start |
| the leader killed, frozen, wiped, or put on an old disk | 5 | 1.0 to 1.8 | none |
| the leader cut off; then hearing nobody; then heard by nobody | 12, 5, 5 | 1.6, 2.9, 2.7 | none |
| the leader's disk slow; a follower's | 30 | 1.2, 0 | none |
| all five disks slow | 20 | 9.4 | eight, of up to 416 ms |
| the leader's wall clock an hour ahead | 22 | 0.2 | none |
| a follower killed; a busy agent killed, twice, or frozen | 5 | 0.8 at most | none |
| one machine of source hosts cut off | 5 | 0.9 | one of 329 ms |
| the halls cut from each other | 8 | 10.3 | none |

A power loss was as before: unsynced writes were dropped and the high-water marks deleted, but the machines did not boot. Outside the guest that was caught, the longest pause
in the 45 s after a restart was 222 ms. Each loss cost its outage and 4.3 to 8.0 s, 6.1 s on average, so the aim of 6 s was **met in five of ten**. Bytes flow again after 5 to 6 s, and then dip for a few
seconds. That is probably the moves in flight ending before the first plan is made and most agents are back; it was not traced.

The gate was tightened after that night (turns.md), so ten more power losses, 45 s apart, were applied at 794a97a. That run was stopped after 481 s and 1,515 VMs, which leaves `durable` and
`progress` unknown. `one-host` and `budget` held. Two losses caught stopped guests, which ran 3.1 and 3.2 s after the start, and no other pause reached 230 ms. Each loss cost its outage and 3.5 to 6.9 s.

### Longer paths

A third night had the network between its halls changed as it ran, for 60 to 80 s each. Its schedulers had eight cores. It was then stopped, and has no audit. Shares are of
the whole budget, of which the lab spares some.

| round trip | share of the budget carried | aim | pauses: count, median and longest, ms |
| --- | ---: | ---: | --- |
| 2 ms | 94.9% | 97% | 404, 44, 127 |
| 10 ms | 93.7% | 95% | 309, 61, 91 |
| 30 ms | 86.9% | 90% | 314, 74, 125 |
| 10 ms, with 1% loss and 5 ms of jitter | 88.6% | | 404, 44, 191 |

All three shares **miss** their aims. Under loss no stopped guest was resumed at its source, where 26% of switchovers had been aborted. Slow hosts were not tried. [round-trips](round-trips.md#where-the-budget-goes-on-separate-machines) has a later night, with each loss accounted for.

### Where a power loss's time goes

Five more losses were traced at 611b033. One hosts' machine was ailing by then, so the links carried 87% between them, and losses are counted against that.
Seconds are from the start of the last scheduler's JVM.

| | range of the five |
| --- | --- |
| a leader is elected | 3.3 to 4.2 |
| its wait for old leases ends, and bytes flow | 5.3 to 6.2 |
| its first plan is made, and moves are admitted | 7.8 to 12.8 |
| 800 agents have reached it | 12.4 to 16.2 |
| link time lost beyond the outage | 6.9 to 10.0 |

The aim of 6 s was **missed in all five**. Starting and the wait for leases take 5.3 to 6.2 s by themselves. The dip that follows has two causes:

- The moves in flight end before the first plan, which shares two cores with the handshakes and takes 4.5 to 8.7 s. The links fell to a tenth or a third meanwhile. Holding
  the handshakes back was not built, since the plan's moves need those agents.
- The allowances that had been logged ahead came to 21 to 27% of each budget at that wide margin, and stayed reserved for five seconds after their release. They now stay for 1.3 s (ad74091).
  That was not run again on these machines, and the simulator, whose margins are thin, shows no gain.
