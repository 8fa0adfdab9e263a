# A scheduled drain that is started early keeps its old deadline, and is not called late

**Found by** a model-run test of b41f9d86 on real processes. Class names are those of that release.

**Fault.** A drain has `--start +10h --within 5s`. The operator starts it now with `drain --resume`, as the cluster advises. It takes over 15 s, and is not late, because its deadline is still 10 hours off.
It showed in 2 of 2 runs. The same drain without `--start` is called late.

**Promise.** A scheduled drain starts at its time "or" at `drain --resume`, and "`--within` counts from the start". A late drain exits with 3, and of equal priorities the earlier deadline goes first.

**Cause.** `DrainCommands.steer` clears the pauses on a resume, but leaves `clock.start_epoch_ms`, from which `HostDrains.deadlineEpochMs` counts.

**Fix.** A resume of a drain that awaits its start sets the start to that moment.

**Tests.** `RequestOutcomesTest.theDeadlineOfADrainThatIsStartedEarlyCountsFromThen`.
