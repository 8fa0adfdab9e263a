# A return could fetch one member from a further hall without its mate

**Found by** a model-run reading of the ledger, and shown in its tests but not on real processes. A drain took a group to a third hall during a return. Until the last member's landing was logged, the first could commit its way home alone.
A member that had joined the group during the return was never fetched at all.

**Cause.** The return reached into that hall for each VM at its own landing, and a commit counts only the members that it reaches.

**Fix.** The first landing reaches the whole group.

**Test.** `LateOutcomesTest.aReturnFetchesNoMemberWithoutItsMate`.

**Cost.** None.
