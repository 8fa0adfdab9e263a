# The VMs of a host that files put in the hall were not asked for

**Found by** a model-run test of the ledger. A host was listed in the wrong hall, and the files were corrected after
`evacuate`. Its VM stayed, and status said that the night was done.

**Cause.** A VM counted as changed by its host's name, and only named racks were followed.

**Fix.** The VMs on a host that files move into the hall are taken in as newcomers are.

**Test.** `TurningUpTest.aVmIsAskedForOnceFilesPutItsHostInTheHallToEmpty`.

**Cost.** None. It is a rule of log format 3.
