# One `move --back` sent two members to different halls

Found by a model-run test of the core. One was copied for ever, by the order of the names.

**Cause.** The later name overwrote what the earlier had asked of it as a mate.

**Fix.** A way back to another hall outranks one within the hall. Two different halls are refused.

**Test.** `MovesBackTest.aGroupHasOneHallWhicheverMemberIsNamedLast`.
