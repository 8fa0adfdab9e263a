# A rack that held only storage was never called safe

**Found by** the model-run outside check, on real Ceph. The manual told the operator to power off only what `waves racks` calls safe, but that list had only racks with hosts.
So nothing ever said that a Ceph cluster's own racks could lose power. Status only warned, once the hall was empty, if they were still in use.

**Fix.** `StorageRacks` gives each such rack a row. No agent stands there, so the row rests on the whole hall: every rack of hosts must be safe, and every store that may stand in the rack must be unused
by every host's fresh listing. Calling it safe as soon as its store was unused would have needed each hall-wide doubt to be judged a second time, for a rack that is the last to go anyway.

**Cost.** The API gives these rows only with `storage=true`, because earlier clients read the first host of every row.

**Test.** Two tests in `VerdictTest` of a rack of storage.
