# A survey said that a Ceph cluster would go on serving disks that were to move

**Found by** a model that followed the manual's example for Ceph. The survey reported a problem that nobody could fix, and exited with 1.

**Cause.** A guest with more than one disk server was never taken to move all its disks, since a second server might not be its store's. But Ceph alone is several servers.

**Fix.** Several servers are no objection if the guest's agent has placed every file in the guest's store, or on its own host.

**Tests.** `OpenFilesTest.aSurveyDoesNotWarnOfAMovingDiskWhoseStoreHasSeveralServers`, and `checks/ceph`.
