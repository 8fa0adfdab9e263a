# A paused evacuation kept a found group split

Found by a model-run test of the core. Under `drain --pause evacuation` the member stayed behind, though under `pause` it follows.

**Cause.** The two pauses had different exceptions.

**Fix.** Neither holds a group that hypervisors have listed in both halls.

**Test.** `NextEvacuationTest.itsPauseDoesNotHoldAGroupThatIsSeenInBothHalls`.
