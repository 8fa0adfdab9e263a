# A return from several halls was held to the night's deadline

Found by a model-run test of the manual. Once that time had passed, `return` was refused with no reason.

**Cause.** Only the swap of two halls turned `by` into `within`.

**Fix.** [Every return](return-from-several-halls-erases-a-late-night.md) gets as long as the night had.

**Test.** `NextEvacuationTest.aReturnFromSeveralHallsHasItsOwnRecordAndDeadline`.
