# The leader threw an exception when files dropped the destination of a seed

**Fixed. Found by** `bench/faults --cold`, seed 98000440 of a19c144f.

**Cause.** Files may drop a host that holds only a seed, and the seed lasts until the leader has logged its end. Meanwhile the leader asked whether that host could take the VM.
If a member of any spread group was just then seen where the log did not have it, `Sightings.bars` looked the host up in the files, and threw a `NullPointerException`.
The VM need not be shut off. In the test it has an earlier attempt still open, whose destination has lost power.

**Fix.** A sighting keeps no VM off a host that the files do not list. The leader ends such a seed, as it does without a sighting, and places another.

**Test.** `SightingsTest.filesMayMeanwhileDropTheDestinationOfASeed`.
