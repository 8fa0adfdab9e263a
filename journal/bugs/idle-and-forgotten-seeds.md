# Three faults of seeds that nobody was looking at

**Found by** model-run use on real processes, and by reading.

| seen | fix | test, in `DiskMovesContract` |
| --- | --- | --- |
| Schedulers were wiped in a move. Its copies kept the guest's names at the destination, and blocked the VM. | A seed's stream opens only while the log has no attempt of the VM there, so copies that are still lent then are forgotten ones. They are set aside, unless a guest has them open. They are not seeded from, since a guest may have run on them. | `theCopiesOfAMoveThatTheLogForgotAreSetAsideForTheNext` |
| An idle seed read "seeded" on a full disk, or with a file in its way. | The destination looks every two seconds, and tells the source, which reports it as any failure. The seed's note keeps the guest's names for that. A short lease now and then would have found it too, but costs a stream for every seed. | `anIdleSeedTellsOfAFileInItsWay` |
| `disk_mb_s` did not pace a check by hashes, which sends almost nothing. | Each order carries a rate for reads. The leader shares each disk's limit among its seeds in proportion to their leases. Pacing reads by the lease itself would have held a check to the speed of the link. | `aCheckByHashesReadsNoFasterThanItsOrderAllows` |
