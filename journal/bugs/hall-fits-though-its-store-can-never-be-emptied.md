# A survey passed a hall whose store could never be emptied

**Found by** a model-run test of the drivers. A guest's NVRAM stayed on the store that its disk left. Or two disks of one name were bound for one store, and failed only in the night.

**Cause.** The survey took a guest whose disks move to take all its files, and nothing compared the disks' places.

**Fix.** The survey names the guest if it has more files on the hall's stores than its disks and their backing images, or two disks with one place. The NVRAM still does not move, and `evacuate` still starts.

**Test.** `OpenFilesTest.aSurveyWarns…` and `KnownToTheLeaderTest.aSurveyNames…`.

**Cost.** None.
