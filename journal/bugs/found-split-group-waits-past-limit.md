# A group that is found in both halls waits past `max_split_s`

**Open in part.** Found by a model-run comparison of the audit with that of d6cb82d.

**How it shows.** A group has a member in the other hall before the night, or is given one by files or a boot. It is asked to move, and
stays split for as long as a pause, the start time or its window holds it.

**Cause.** The [fix for the start time](split-group-moves-before-start.md) also made such a group wait in a pause, which d6cb82d's manual
said it would not. The audit had been taught to excuse all three waits.

**Fix.** The audit counts them again. A pause does not hold a group that hypervisors have listed in both halls. A first try took the
files' word for that, and seed 20555 moved a VM in a pause for a mate that was dead. Seed 23209 did the same, with files that listed the mate on a host that was off.

**Moving it early** was tried: a seen split passed the start in `Ledger.holds`, and its window's opening in `SwitchWindow.forRejoining`. Of seeds 1 to 100, which all pass without that, 36, 56 and 96 then
moved a VM before its start. That is [the earlier bug](split-group-moves-before-start.md) again, so it was not kept.

**Refusing the schedule** was kept. The plan did not count the wait for the start as time split, and so said that such a night fits. It does now, as it did for a window. `schedule --start` is refused
if it would put such a group off past its limit (`aStartFitsOnlyIfAGroupThatIsInBothHallsIsWholeInTime`, `norIsAStartPutOffPastThatLimit`).

**What cannot be fixed.** The operator may say `--anyway`, and a boot or later files can split a group once the night is scheduled. Nothing may move before the start, or switch over outside its window. If either is further off than
`max_split_s`, one promise must give. No move made that split, and a move at the wrong hour would be a new harm.

**Tests.** `HeldMovesTest.aGroupThatWasAlwaysInBothHallsIsJoinedInAPause`, the two `aPauseHolds…`, and
`aLateStartKeepsNoGroupSplitPastItsLimit`, which is expected to fail.

**Cost.** As at d6cb82d, `pause` does not stop such a group's copies. `cancel` does.
