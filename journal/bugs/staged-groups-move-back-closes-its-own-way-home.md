# A staged group's move back closed its own way home

Found by a model-run test of the core. After one aborted attempt the other members were never admitted, and the first lost its
request on turning back.

**Cause.** Admission let them in only by the host that they had left, which the first commit clears.

**Fix.** They enter by their request, which a member gets again if it turns back.

**Test.** `MovesBackTest.aStagedGroupThatTurnsBackKeepsIt`.
