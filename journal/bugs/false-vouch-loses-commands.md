# A false `--vouch` loses commands

**Open.** Found by reading. Two schedulers of three commit a command. One is then lost, and the other is restored from a backup and vouched for.

**Why there is no fix.** No disk that is left has the command, and the restored one holds the same bytes as one that never had it. The cluster must either wait for
the lost scheduler, which is what it does without a vouch, or go on without the command.

If the third disk was proved and stale, no cold start is recorded, so the lost scheduler may fork the log should it return. To record one at every vouch would stop a
scheduler that is only cut off from the one vouched for. That was not tried.

**Test.** `RestartRuleTest.aRestoredDiskThatIsVouchedForLosesNoCommand` is expected to fail.
