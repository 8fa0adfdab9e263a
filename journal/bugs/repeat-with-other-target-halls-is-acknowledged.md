# Another `evacuate` under a taken id was acknowledged

Found by a model-run test of the ledger. With `to: [b, d]` in place of `[b, c]`, it was answered "Committed" and did nothing.

**Cause.** The test for a repeat covered only the first target, and not the `--anyway` of `resolve --host-off`.

**Fix.** The history keeps a hash of both.

**Test.** `NextEvacuationTest.anIdIsNotTakenForARepeatWithOtherFurtherHallsOrWithAnyway`.
