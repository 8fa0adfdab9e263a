# Before QEMU 10.0, a block job can begin in a bare guest's pause

**Open. Found by** the drivers' tests under [QEMU 8.2](../versions.md).

**Cause.** Only an inactive disk refuses every job, and those releases lack `blockdev-set-active`. The agent hears of the job and cancels the copy, so it costs an attempt.

**Tried** on Debian's QEMU 7.2 through its monitor. It lacks that command too, though it is too old for the agent.

| guard | `block-stream` and `drive-backup` after the stop | the migration |
| --- | --- | --- |
| the latch | begin | completes |
| a paused backup job of the agent's own, which copies nothing | are refused | fails: `bdrv_inactivate_all() failed` |
| that job, cancelled and not dismissed | begin | completes |

So a guard that keeps jobs out must go before the final copy. That 8.2 wakes a sleeping guest was not tried again, since no 8.2 was at hand, and has no test.

**Test.** `QemuHazardsIT.aBlockJobIsKeptOutOfThePauseOfAnOlderQemu` is expected to fail. `aJobThatNothingKeptOutOfThePauseCancelsTheCopy` shows the cancel. Both leave that command out on QEMU 10.
