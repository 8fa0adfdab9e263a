# An open drain put a disk in a safe rack

Found by a model-run test of the fixes for safe racks. After `cancel --all` and `drain --resume`, a disk went to the store of a
rack that the evacuation had emptied.

**Cause.** That rack's hosts were kept empty, but its store was closed only while the evacuation lasted.

**Fix.** No disk goes to a store beside a host that is kept empty.

**A fault of the fix.** A host that the files lacked when the halls turned stayed kept empty, and its store blocked the next night (simulated disks 50,
98 and 146). Any files then opened the hosts of their target halls, which was [a further bug](survey-of-other-halls-lets-a-drain-fill-a-safe-rack.md).

**Test.** `DrainReachTest.noDiskGoesToTheStoreOfARackThatIsKeptEmpty`.
