# New files let a guest into a safe rack of a drained hall

**Fixed. Found by** a model-run test of the core. `drain --hall H --at-once 2` had both hosts of a hall out, so its rack was safe. Files then added a third host, which waited for a turn and took another drain's guest.

**Cause.** `AddedHosts` guarded only the evacuation's hall.

**Fix.** Such a host starts cordoned. Taking it out at once would also do, but would pass the operator's `--at-once`.

The first fix missed a second host in later files, since the first was cordoned and not out. A model-run test of the fix found that.

**Test.** `HostDrainsTest.aHostThatFilesAddToARackOfADrainedHall…`.
