# Reversing a crossing group left it no way to turn

Found by a model-run test of the core. The one member was blocked, and the group stayed split past its limit.

**Cause.** Its mates were no longer asked into the hall, so the host on which it ran was closed to them.

**Fix.** A crossing group may enter a host that a member has just crossed to.

**Test.** `MovesBackTest.aGroupThatIsReversedTurnsToItsMateAndNotToTheHostsOfAnEarlierCrossing`.
