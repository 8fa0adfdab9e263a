# A leader with a wrong clock accepts `drain --start`, and starts the drain at once

**Found by** a model-run test of b41f9d86 on real processes. Class names are those of that release.

**Fault.** The leader's clock is 2 hours ahead. It refuses `waves schedule --start +1h`, and names the clock. But it accepts `waves drain --host a-1 --start +1h`, and the host is empty 2 s later.
A `--when-empty` program would then reboot the host an hour before the time that was asked for. It showed in 2 of 2 runs. With a right clock, the drain stays scheduled.

**Promise.** `windows`: the leader refuses "any start time, if its clock is over 2 s from the clocks of most hosts". With `--start`, "nothing moves until that time".

**Cause.** `WallClockCheck.restsOnStamp` reads the start of an `evacuate` and of a `schedule`, but not `AskDrain.start_epoch_ms`. A drain is checked only if the site has windows in seconds.

**Fix.** `WallClockCheck.restsOnStamp` is one switch over every kind of command, with no default. It now also checks a drain's start, and a `move --to` or `return --drain` whose windows count from its stamp. Those commands wait for one round trip to some agents. A later leader whose clock is wrong can still start a drain early, as it can an evacuation.

**Tests.** `WrongClockTest.norIsADrainsStart` and `norDoTheWindowsOfAMoveToATargetCountFromIt`.
