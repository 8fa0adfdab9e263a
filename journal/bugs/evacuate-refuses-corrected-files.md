# `plan` and `evacuate` refused files that were corrected as they asked

**Found by** a model-run test of the operator's tools. A survey found a guest larger than its row. With the row
corrected, both still exited with 3 and asked for that correction.

**Cause.** The preview took a finding that followed from the old row for one that holds under any files.
[`cold_move_reason`](preview-keeps-old-cold-move-reason.md) had the same fault.

**Fix.** The leader gives such a guest's true size, and the preview holds the new row against it.

**Test.** `NewFilesTest.aCorrectedSizeIsBelievedAndAWrongOneIsNot`.

**Cost.** None.
