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
`PacerTest.aSecondHoldsTheRetransmissionsAtItsEndToo` shows the gap in the rule, and is expected to fail.
