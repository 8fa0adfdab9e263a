# A destination that came back destroyed a paused guest

Found by a model-run test on real QEMU. A copy was cancelled while its destination was down. The guest was moved there
cold and paused, and the returning agent ended it.

**Cause.** A restarted agent took any paused guest of that name for the aborted attempt's copy.

**Fix.** The hypervisor must prove that the copy is the attempt's own. See [copies and their owners](../own-copies.md).

**Test.** `DoubtTest.aDestinationThatComesBackSparesAPausedGuestOfTheSameName` and
`HostAgentTest.anOldOutcomeLeavesANamesakeAlone`.

**Cost.** Drivers keep a note of each copy.
