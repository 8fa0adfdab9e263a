# A frozen QEMU can abort if it has lost both its agent and its watchdog

It is what remains of [the timer's hazard](../throttle-timer.md).

**How it shows.** QEMU is frozen for over 5 s in a throttled copy, with no look for dirty pages since its timer's last
tick. Its watchdog is killed, or frozen and so killed by the kernel. On waking, the overdue tick races with the end of the
broken migration. If it arms itself again, QEMU aborts 5 s later, unless an agent has deleted the timer by then.

**Why the stream still breaks.** A socket that must close when its holder stalls cannot also outlive that holder, and only QEMU
knows whether its tick is overdue. The race needs a look that gives up QEMU's global lock, as it does under emulation. The real
fix is QEMU's: a tick should not arm a timer that has been turned off.

**Fix.** The abort comes 5 s after the race, so it is enough that somebody is left to delete the timer. A shell waits beside
each watchdog, and starts a process for that once both the agent and the watchdog have gone. It holds no socket, so the
kernel need not kill it when it stalls. The deputy was weighed for this, but it also acts on a second's silence, and would
then cut off an agent that is only slow.

**Left.** QEMU can still abort if that shell is killed as well, or cannot reach the monitor within those 5 s.

**Test.** `QemuHazardsIT.theTimerOfAFrozenQemuIsDeletedThoughItsAgentAndItsWatchdogHaveDied`. It shows the deletion, and not the
abort, which is a race.
`theTimerIsDeletedThoughTheStandbyHasDiedToo` is expected to fail. No process is left to act then, and a further one could be killed as well.

**Tried: a throttle with no timer.** QEMU's only other one is `dirty-limit`, which 10.0.2 refused: it "requires KVM with accelerator property 'dirty-ring-size' set".
That is chosen at a guest's boot. With `auto-converge` the timer can be deleted only through the monitor, so no fix exists for the case in which no process is left to use that.
