# A backup on the wrong machine gave an empty cluster

**Fixed. Found by** a model-run test of backups. The scheduler that made the backup had since been replaced by one with a new id. `waves restore` on that machine exited with 0,
the service ignored the folder of the other id, and all three formed a new, empty cluster. If another scheduler had been replaced, the runbook's steps gave no leader.

**Cause.** A scheduler looks only in the folder of its own id, so that another's disk counts as empty. The runbook's row was written for copies of every data folder.

| option | verdict |
| --- | --- |
| Let any scheduler start on the backup, and take the members from the cluster file. | Not built. A cluster file may be older than the backup, and a second way to change members would lie outside the model of the restart rule. |
| Refuse to start beside another id's folder. | Rejected. A scheduler with a swapped disk could no longer be repaired, and schedulers that share a `--data` folder would depend on their order of starting. |
| Stop just before forming an empty cluster. | Not enough. The other two have heard that the third is empty, and form it without it. |
| **Answer no poll while no member is known to have a log, and stop once all are known to have none.** | Chosen (`StrayLog`). The others then wait, and name that scheduler. |

`waves restore` also refuses a machine that has joined as another scheduler, and prints the members' ids. The runbook rebuilds the cluster under those ids, which needs no vouching.

**Test.** `LostMajorityIT.aBackupOnTheWrongMachineFormsNoEmptyCluster…`.
