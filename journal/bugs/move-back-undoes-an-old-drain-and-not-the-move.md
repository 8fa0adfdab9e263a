# `move --back` undid an old drain, and not a pending `move`

Found by a model-run test of the core. The guest moved within its hall, and then left it all the same.

**Cause.** The command went by the last switchover, and not by the last request.

**Fix.** A pending request that came after the drain is the one that is undone.

**Test.** `MovesBackTest.itUndoesALaterMoveThatIsPendingAndNotAnOlderDrain`.
