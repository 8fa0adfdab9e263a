# A false `--vouch` loses commands

**Open.** Found by reading. Two schedulers of three commit a command. One is then lost, and the other is restored from a backup and vouched for.

**Why there is no fix.** No disk that is left has the command, and the restored one holds the same bytes as one that never had it. The cluster must either wait for
the lost scheduler, which is what it does without a vouch, or go on without the command.

Should the lost scheduler return, [it stops](absent-scheduler-forks-the-log-after-a-false-vouch.md).

**Test.** `RestartRuleTest.aRestoredDiskThatIsVouchedForLosesNoCommand` is expected to fail.
