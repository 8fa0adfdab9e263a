# A move back sends a split group to a third hall

**Found by** `bench/faults --mixed`, seed 8500289. A staged group was found in halls a and b, and a drain had taken part of it to c, its only member in b included.
A `move --back` of a member that came from a then sent all of them to b, so that the group ran in three halls for a time.

**Cause,** from the code. The split's record has one hall that the group is leaving, and that is the hall of whichever member crossed first.

**Fix.** The record names a hall that the group is still in. A `move --back` leads to the hall that the named member came from, if a mate is still there.
On a site with no evacuation the same cause let the record lapse once the first hall was left, so that an ended drain left the rest behind.

**Tests.** The last three of `RevertedCrossingTest`.

**Cost.** None.
