# TCP's retransmissions were not charged

**Found by** a model-run review of the manual's limits. Where packets are lost beyond a link, it carries them twice.

**Cause.** A lane paid for what it gave the kernel, and the JDK does not say what the kernel sent.

**Fix.** On a real path, each connection reads `tcpi_bytes_retrans` as it is served, every 5 ms at most
(`KernelSocket`). Its lane sends nothing more until those bytes and their headers are paid for, and reports them as
carried.

**Tests.** `PacerTest.retransmissionsArePaidForBeforeAnythingMoreGoes` and `KernelSocketTest`. Loopback loses nothing, so
the two were run together by hand, in a network namespace that dropped 5% of packets on arrival.
Over 15 s, a lease of 1 MB/s put 104.7% of that on the wire before the fix, and 98.5% after it.

**Cost.** A system call for each reading, and the JDK's foreign linker in the agent. The kernel retransmits unasked, so
the charge comes afterwards: a second can hold retransmissions that the next one pays for. Linux before 4.19 counts none.

## Charging them in time

The kernel can send each unacknowledged byte again any number of times, so no charge beforehand covers them all. Two ways to bound them were measured with a model of one lane: a Python
sender with the pacer's rule, a rate of 2 MB/s and an allowance of 40 kB, for 20 s each, in a namespace that dropped packets on arrival. A capture gave the worst second, as a share of rate plus allowance.

| | worst second, at 1% and 5% loss | rate reached |
| --- | --- | --- |
| charged afterwards, as now | 99.9%, 99.9% | 98%, 67% |
| also `SO_MAX_PACING_RATE` at the lease's rate | 98.1%, 98.1% | 98%, 59% |
| only half the allowance is used | 98.9%, 99.1% | 99%, 89% |

No run passed the bound, so neither could be shown to mend anything, and neither was built into the agent. The kernel's pacing would forbid the bursts by which a lane makes up for stalls, and half an
allowance halves the rate of a long path. The kernel at hand had no `netem`, so long paths, where more is unacknowledged, were not measured.
`PacerTest.aSecondHoldsTheRetransmissionsAtItsEndToo` showed the gap in the rule.

## The same two, built into the agent

Both were then built, and a real stream ran through a tun device that counted each packet and then delayed or dropped it: 2 MB/s, an allowance of 60 kB, a round trip of 20 ms and an MTU of 9,000.
The worst case was aimed at. Every 2 s, for 24 s, the path stalled for 40 ms, and just under a second later lost 70% of its packets for 25 ms. One run each.

| | worst second, under BBR and Reno | rate reached under BBR, with and without those faults |
| --- | --- | --- |
| as now | 95.9%, 95.8% | 94%, 98% |
| `SO_MAX_PACING_RATE` | 95.3%, 96.1% | 94%, 98% |
| half the allowance | 65.2% | 63%, 65% |

At an MTU of 1,500, with 40% lost for 150 ms, the worst seconds were 91.4%, 90.2% and 61.2%. So again no run passed the bound: TCP slows down as it retransmits, and the allowance is full meanwhile.

Neither was kept. Half an allowance costs a third of the rate, and still covers only one repeat of each byte. The kernel's pacing made no difference that could be measured. It is the only true bound, but each of a lane's connections would need
a fixed share of its rate, and it would pace a stopped guest's last bytes twice. Those costs were not measured at real rates.

## A reserve in each second

Half an allowance was dear because it paid for a repeat in every round trip. The promise needs only one in each second. No byte is repeated within a round trip of its sending, and the lane stops once its allowance is full.
So one repeat of everything passes the lease by a margin at most, on any path, and only if the same second began with a stall.

A lane on a real path now remembers how far it lagged a second ago, and sends a frame only if that second would still hold every unanswered byte twice (`RepeatReserve`).
A margin that grows with the loss just seen was weighed and not built, since it leaves a path's first loss uncovered.

| `RepeatReserveTest`, a margin of 5 ms | worst second, of rate plus allowance: before, after | rate reached: before, after |
| --- | --- | --- |
| a round trip of 1 ms, with stalls of up to 12 ms | 100.15%, 99.90% | 100.0%, 99.9% |
| 30 ms, with no stalls | 100.00%, 99.76% | 100.0%, 99.5% |
| 30 ms, with those stalls | 100.48%, 99.76% | 100.0%, 99.5% |

**Cost.** Up to 0.5% of the rate on a long path, in that model. Loopback and scaled labs have no packets to lose, and keep no reserve.

**What is left.** A byte that the kernel sends a third time, before the agent has read its count, is still charged afterwards. That takes two losses of one byte within 5 ms, or while the agent is frozen.
Only the kernel's pacing could bound that. No real run has shown it.
