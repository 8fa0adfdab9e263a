# A backup lacked the guests' definitions

**Fixed. Found by** a model-run test of backups on libvirt guests. The schedulers and a host were lost together. After the restore, status advised `waves definition VM`, and no scheduler had one.

**Cause.** The definitions lie beside the data folder, and the backup packed only that folder. A dead host never reports again.
The same mistake was in the repair of a scheduler: one on an empty disk got the log and not the definitions, so replacing three in turn lost them.

**Fix.** A backup has the leader's files, and `waves restore` puts them back. A file that has survived is kept, since it is later.
A scheduler whose folder has never been repaired copies every peer's files once, after it has caught up (`DefinitionRepair`). What a host has told it outranks a peer's copy.

| also considered | why not |
| --- | --- |
| Compare the files with the peers' at every start | Their times differ between schedulers, so each would have to be unpacked. That is 5 GB of XML for a million VMs, at each restart. |
| A second folder at the top of the zip file | The command line of b41f9d86 calls such a file damaged. |

**The first fix copied only to a new disk.** A model-run test of it had a scheduler miss a host's last report, lead later, and write a backup without it.
Every start now also copies the files of hosts that have not reported within 3 s, and the later of two files wins. A scheduler that misses such a report only by a network cut still lacks it until it restarts.

**Also fixed.** A zip file names each entry twice, with no checksum. The check read one name and the restore the other, so a damaged index could restore a folder with no snapshot. The check now compares them.

**Tests.** In `LostMajorityIT`, `aBackupOfTheRunningCluster…` and `aDeadHostsDefinitionsOutlast…`. `DefinitionStoreTest.aPeersFileAdds…`.
