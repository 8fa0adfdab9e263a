# Mending a rack in the files doubled its uplink's share

**Found by** a model-run test of the links. After a survey renamed a rack in mid-copy, its two moves took 4.2 Gbps of a
share of 2.1.

**Cause.** A move kept the racks that its hosts had at admission, in the book of leases and in the dispatcher.

**Fix.** Each change of the inventory moves what a lease holds to its hosts' present racks. `LeaderAttempt` and `Migration`
take the present hosts.

**Test.** `LeasesTest.aMoveCountsAgainstItsHostsRackAsTheFilesNowHaveIt`.

**Cost.** None.
