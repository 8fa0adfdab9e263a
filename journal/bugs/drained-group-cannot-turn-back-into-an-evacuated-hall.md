# A group that a drain had split could not turn back into a hall that was to be evacuated

Found by a model-run test of the core. With its destination cordoned, the group was "moving back" for good, and every member was blocked.

**Cause.** Admission lets a member back onto the host that it left, whatever closes that. The plan was not told so for hosts that the evacuation closes.

**Fix.** It is, in `Backlogs.toPlace`.

**Test.** `DrainReachTest.aPlanMayTakeASplitGroupBackToTheEvacuatedHostThatItLeft`.

**Cost.** None: that host was reserved for the group already.
