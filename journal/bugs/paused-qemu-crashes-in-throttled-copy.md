# A QEMU that was frozen in a throttled copy aborted

**Found by** a model-run test of the QEMU driver. The move was cancelled meanwhile. About 5 s after waking, QEMU failed
an assertion on `ram_state`.

**Cause.** The agent closed the stream of a QEMU whose timer was overdue. See [throttle-timer](../throttle-timer.md).

**Fix.** Such a stream is drained until QEMU has taken a cancel. The agent, or else the watchdog, then deletes any timer
that is left.

**Test.** `QemuHazardsIT.theThrottledStreamOfAFrozenQemuIsNotBroken`,
`aThrottledCopyIsFollowedByOneThatDeletesItsTimer`, `aStalledThrottledCopyEndsThoughItsWatchdogIsFrozen` and
`theWatchdogDeletesTheTimerOfACopyThatBrokeAfterALongStall`.

**Cost.** Each aborted copy with `auto-converge` is followed by a migration that fails at its start.
