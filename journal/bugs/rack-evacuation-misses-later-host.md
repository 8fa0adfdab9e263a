# `evacuate --rack` missed a host that later files put in the rack

**Found by** a model-run reading of the ledger. Files that added a host to the rack, or corrected a host's rack, left
its VMs unasked, and the night was done with the rack occupied. The rack was not called safe.

**Cause.** The ledger kept the hosts that the rack held at the time, and not the rack.

**Fix.** Format 3 keeps the racks too, and each inventory adds their new hosts. A host that files take out of the rack
is still emptied.

**Test.** `StandingRequestsTest.aRackThatIsToBeEmptyTakesInTheHostsThatLaterFilesPutThere`.

**Cost.** A field in the snapshot. An evacuation that began under format 2 needs its command repeated.
