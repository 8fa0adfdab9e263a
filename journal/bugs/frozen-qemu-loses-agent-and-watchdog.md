# A frozen QEMU can abort if it has lost both its agent and its watchdog

**Open.** It is what remains of [the timer's hazard](../throttle-timer.md).

**How it shows.** QEMU is frozen for over 5 s in a throttled copy, with no look for dirty pages since its timer's last
tick. Its watchdog is killed, or frozen and so killed by the kernel. On waking, the overdue tick races with the end of the
broken migration. If it arms itself again, QEMU aborts 5 s later, unless an agent has deleted the timer by then.

**Why it stays.** A socket that must close when its holder stalls cannot also outlive that holder, and only QEMU knows
whether its tick is overdue. The race needs a look that gives up QEMU's global lock, as it does under emulation. The real
fix is QEMU's: a tick should not arm a timer that has been turned off.

**Test.** `QemuHazardsIT.theThrottledStreamOfAFrozenQemuOutlastsItsAgentAndItsWatchdog`, expected to fail. It shows the
broken stream, and not the abort, which is a race.
