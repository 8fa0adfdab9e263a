# A rack spread rule blocked a VM in an empty hall

**Found by** a model-run test of site files. A small VM took the only rack that had a host for its large rival.

**Cause.** `Repacker` moved only the VMs of the host that it was freeing, never a rival elsewhere in the rack.

**Fix.** As a last resort it sends the rivals to other racks, and undoes that if any cannot go.

**Test.** `HostChoiceTest.aRivalInTheOnlyRackThatFitsMakesWay`.

**Cost.** None. It looks one step ahead, so a longer chain of rivals can still be missed.
