# A guest froze with its agent and its watchdog

**Found by** a reading of QEMU's source, and then reproduced. With both processes frozen in a throttled copy, the guest
and its monitor stood still after 5 to 10 s. A frozen libvirtd did as well as a frozen watchdog.

**Cause.** Only a live process could end a stream that blocked [QEMU's timer](../throttle-timer.md).

**Fix.** The stream passes through the watchdog, which alone holds QEMU's socket. It drains a stream that the agent has
left, with no need of a monitor. A timer in the kernel kills the watchdog once QEMU may have been blocked for 4 s, and the
closed socket ends the migration before QEMU's timer looks.

**Test.** `QemuHazardsIT.aThrottledGuestRunsOnThoughItsAgentAndItsWatchdogAreBothFrozen`, which was a known bug, and
`aStalledThrottledCopyEndsThoughItsWatchdogCannotReachTheMonitor`.

**Cost.** A copy that may be throttled waits for a JVM to start, and its bytes, those of its pause too, cross one more
process at ordinary priority. In six copies of 390 MiB to a reader that discards them, on three shared cores, the median start
went from 37 to 372 ms, and the median rate from 2.8 to 1.8 GB/s. Other copies are as before.
The watchdog's death now breaks the stream at once, where the agent used to drain it.
