# A survey passed a hall whose store could never be emptied

**Found by** a model-run test of the drivers. A guest's NVRAM stayed on the store that its disk left. Or two disks of one name were bound for one store, and failed only in the night.

**Cause.** The survey took a guest whose disks move to take all its files, and nothing compared the disks' places.

**Fix.** The survey names the guest if it has more files on the hall's stores than its disks and their backing images, or two disks with one place.

That left the verdict at "Fits". Now a hall does not fit if such a file would stay on a store that the request empties and whose disks move (`StayingFiles`). Its guest is not called
blocked, since the night does move it. A guest with two disks for one place is. A qcow2 image's data file had passed for a file that stays, so agents now say which images have one.

**Tests.** `OpenFilesTest.aHallDoesNotFit…`, `aSurveyWarns…` and `KnownToTheLeaderTest.aSurveyNames…`.

**Cost.** Such a hall needs `--anyway`. So does one with a data file, until its agent is upgraded.
