# A preview kept a `cold_move_reason` that the files had cleared

**Found by** a model-run reading of `Preview`. Status tells the operator to clear `cold_move_reason` in vms.csv. With it
cleared, `plan --cluster` and the check before `evacuate` still said that the hall did not fit, until the files were
surveyed again.

**Cause.** The preview took every cold move in status for a hypervisor's finding, also those that only the last files
had declared.

**Fix.** Status says which are declared, and the preview lets a row in the new files replace those. A hypervisor's own
finding now outranks the declared one, so that it is not lost with it.

**Test.** `TrueStatusTest.aPreviewGoesByTheColdMoveReasonOfTheFilesThatItIsGiven`.

**Cost.** `cold_move` gains the field `declared` in the API.
