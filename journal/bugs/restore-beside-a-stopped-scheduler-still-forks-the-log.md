# A later backup still forked the log, if one scheduler had been stopped since the restored backup

**Found by** a model-run test of the operator's tools, as a gap in [an earlier fix](backup-from-before-a-restore-forks-the-log.md).
An acknowledged `pause` and `exclude` were lost.

**Cause.** No cold start was recorded if any disk was proved. The stopped scheduler's backup equalled its disk, so its mark proved it, though it was stale.

**Fix.** Only a majority of proved disks shows that no longer log exists. With `--vouch`, one proved disk still does, since the operator says that the other is intact.

**Test.** `RestartRuleTest.oneProvedDiskOfThreeDoesNotHideAColdStart`.

**Cost.** A reboot of most machines now counts among the 16 cold starts that a backup may be behind.
