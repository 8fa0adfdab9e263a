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
