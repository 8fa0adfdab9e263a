# A safe rack does not say that it rests on the word that a dropped host is off

**Open. Found by** a model-run test of the racks' states in the lab.

**How it shows.** A host is declared off, and files then drop it. Its last rack is called safe, and is not in `racks.safe_on_word`. Each read still dials the host.

**Cause.** `RackStatus.hostsTakenOnWord` reads only the rack's hosts in the files.

**Not tried.** The rack needs a field of its own in the API.

**Test.** `StayingDefinitionsTest.aRackIsSafeOnlyOnAWord…`, which is expected to fail.
