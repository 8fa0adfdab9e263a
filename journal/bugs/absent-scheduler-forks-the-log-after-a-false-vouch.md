# A scheduler that returned after a false vouch could fork the log

**Found by** a model-run reading of the restart rule, and shown on replicas in one process. Two of three committed entries. One of them was then restored and vouched for, beside the third, whose disk was proved but stale.
When the absent one came back, with entries that the others had gone on without, it did not stop.

**Cause.** One proved disk beside a vouch was taken to show that nothing was lost, so no [cold start](backup-from-before-a-restore-forks-the-log.md) was recorded.

**Fix.** Only a majority of proved disks shows that. The absent scheduler now stops if its log passes the point from which the others went on, and says to move its folder away.

**Test.** `IdentityIT.soIsOneThatWasAwayWhileARestoredDiskWasVouchedFor`. `RestartRuleTest.oneProvedDiskOfThree…` had expected no record with a vouch, and now expects one.

**Cost.** After a true vouch too, a scheduler that returns with a longer log stops and needs an empty folder, as one already did when every disk was vouched for. So does one that was only cut off from the disk vouched for.
