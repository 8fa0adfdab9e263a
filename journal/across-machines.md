# The whole hall across machines

The first run on eleven machines gave a ratio of 1.458 for 1.050 in bytes, and nobody knew why. Its
records were not kept. Three more runs used machines of the same sizes, and `bench/link-time` was
written to split a night into its parts.

| run | ratio | `simulate` | unused budget, s | in `simulate` | faults, s | unexplained pauses |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| shrunk 20, at 18e804d with b5122d2's options | 1.204 | 1.076 | 78.5 | 21.7 | 46 | 2, of 0.4 s |
| shrunk 40, the first run's faults, at 6cf954a | 1.322 | 1.110 | 81.9 | 23.9 | 23 | 4 of 0.3 to 0.4 s, and one of 22.9 s |
| shrunk 20, at 08e5ad2 | 1.190 | 1.071 | 68.1 | 22.0 | 45 | one of 14.9 s |

## The ratio

Unused budget is about the same number of seconds whether the night is 570 s or 1,030, and in the
simulator it is 22 to 26 s at a shrink of 10, 20 or 40. So it is a cost for each of the 9,000 moves.
That it is the handover of a rate is inferred from this and from the protocol; no handover was traced.
At a shrink of 40 it is 19% of the floor, and faults that last real seconds are 5% more. That accounts
for 1.32. The rest of 1.458 cannot be assigned without the records; that run's window could not grow.

The last run already had the next move's allowance [logged before its turn](leases.md#cheaper-handovers),
which saves a commit in each handover. What is left would be 0.4% of a real night.

## A slow disk

Ratis commits nothing that its leader has not synced, and the leader gave up only when its disk hung.
It now compares its sync with the followers' (a6eedca). On real machines it stepped down in 1.7 s, and
won the next election, since its disk had caught up once nothing was being written. That cost three more
terms and 5.7 s of link time. With 812084a it stands last for a minute, and the same fault costs 1.7 s.

With all five disks slow there is nobody to hand over to. The leader stops no guest while commits are
slow, but a throttled disk is quick in bursts. In both runs with that fault it was taken in twice, and guests paused
for up to 1.1 s. That is left open.

## Pauses that no fault explained

The guess was that handshakes were starving a new leader. The collector's log showed a full collection
of 0.28 s at one of the pauses, by a serial collector that the launcher never chooses. On a machine with few cores
the lab gave its schedulers the stand-ins' options, with no optimising compiler either (fixed in
9a31a76). The last run had no such pause, and no collection over 64 ms.

The 22.9 s was a source whose guest was stopped when the power went. Its handshake waited behind those
of 990 other agents until it timed out. Such an agent now dials far more often than the rest, and so is
near the head of the queue (0162b25).

The last run's 14.9 s ended before any leader served, so its commit was already in the log. It waited
for a scheduler to start on two cores, be elected or repaired, apply the log and reach the destination.
A destination does not know that its guest is waiting, so it dialled no sooner than any other. One that
is receiving a guest and has lost every scheduler now dials as often as such a source. That has not been
tried on separate machines.
