# A rebooted scheduler needs more than a majority

**Found by** a model-run review of the promises. With one of three schedulers dead, a second that reboots waits for it,
though two are then up. `progress` says that a majority is enough.

**Cause.** The [restart rule](../restart-rule.md). A reboot clears the mark that proves a disk to be current, and a disk
that was restored from a backup looks just like one that was not.

**Why it stays open.** Let s0 and s1 acknowledge a command, s0 die, and s1 boot on an older copy of its disk. To s1 and
s2 that is the same in every byte as a night in which the command was never given and s1 merely rebooted. Any rule that
elects a leader in the second case loses the command in the first. Only something outside the machine can tell them
apart, and `--vouch` is the operator's word for it.

**Test.** `RestartRuleTest.aRebootedReplicaTakesPartWithOneOtherOfThree`, expected to fail.
