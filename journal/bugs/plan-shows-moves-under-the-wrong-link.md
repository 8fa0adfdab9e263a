# `plan` printed a wave's moves under another link

**Found by** a model-run test of the manual.

**Cause.** The heading had the first wave's links, and each row only its own.

**Fix.** Both have every link that any wave uses.

**Test.** `PlanCommandTest.eachWavesMovesStandUnderTheirOwnLink`.

**Cost.** None.
