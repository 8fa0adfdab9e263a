# A command that is repeated after 10,000 others takes effect again

**Open.** Found by reading. A `resume` that is repeated that late lifts a later pause.

**Cause.** The ledger keeps the ids of the last 10,000 commands. Ids are free text and have no order, so no bounded history can tell an old one from a new one. Ids with a
time in them could, but today's clients do not send such. No fix was tried.

**Test.** `RankedRequestsTest.aLateRepeatUndoesNoLaterCommand` is expected to fail.
