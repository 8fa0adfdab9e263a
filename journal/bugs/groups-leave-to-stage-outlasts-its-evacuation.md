# A group's leave to stage never lapsed

Found by a model-run test of drains. A `return` split the group on the night's leave.

**Cause.** Only the leave for all groups ended with an evacuation.

**Fix.** Both end alike, unless they were given ahead of the evacuation that begins.

**Test.** `NextEvacuationTest.aGroupsLeaveToStageCoversOneEvacuation`.

**Cost.** A leave that stands at the upgrade while nothing is due covers one more evacuation.
