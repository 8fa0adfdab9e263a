# A member in a further hall that fitted no target host kept its mate in the emptied hall

Found by a model-run test of [a fix](group-with-a-member-in-a-further-hall-stays-split.md).

**Cause.** Only a cold move or a missing path left such a member out.

**Fix.** So do needs or a size that no host of a target hall meets. [Any other block](found-split-group-has-a-member-that-cannot-move.md) still holds the group, and is named.

**Test.** `FurtherHallsTest.oneWhoseNeedsNoTargetHostMeetsIsLeftThere`.

**Cost.** That group stays split, and status warns of it.
