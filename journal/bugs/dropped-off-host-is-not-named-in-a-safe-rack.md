# A safe rack did not say that it rested on the word that a dropped host is off

**Found by** a model-run test of the racks' states in the lab.

**How it showed.** A host was declared off, and files then dropped it. Its last rack was called safe, and was not in `racks.safe_on_word`, though each read still dialled the host.

**Cause.** `RackStatus.hostsTakenOnWord` and the rack's event read only the rack's hosts in the files.

**Fix.** The evidence on each host names the hosts that the inventory lacks, that are off, and that may stand in its rack. The rack, its event and the page add those to the hosts taken on word.

**Cost.** Each host in the API has the new field `off_beside`.

**Test.** `StayingDefinitionsTest.aRackIsSafeOnlyOnAWord…`.
