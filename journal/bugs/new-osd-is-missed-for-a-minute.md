# A rack could be called safe for 80 s after it had gained an OSD

**Found by** a model's reading of the code.

**Cause.** An agent read its Ceph clusters' maps once a minute, and a listing for `waves racks` used the last ones. That matters for an OSD on a machine with no agent.

**Fix.** A listing that the leader asks for reads the maps again, unless they arrived in the last 3 s. If they have not come in 2 s, it lists the cluster's disks as served from anywhere, so no rack is called safe on that read.

**Cost.** Such a read runs `ceph` twice on each host that uses the cluster. A cluster whose monitors are down keeps racks from being safe at once, and not only after a minute.

**Test.** `DiskServersTest.aListingForAReadHasTheNewestOsdOrSaysThatTheDiskMayBeServedAnywhere`.
