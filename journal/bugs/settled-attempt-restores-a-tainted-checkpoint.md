# Settling an attempt could restore a checkpoint that a failed write had voided

**Found by** a model-run reading of the disks' code, and shown by its test.

**Cause.** `takeBack` read the seed's note, closed the stream, and saved the note again. Closing is what notes a failed write, so the checkpoint came back, and the next attempt would not have checked the copy.

**Fix.** It reads the note again after the close, which costs one read.

**Test.** `StorageFaultsIT.anAttemptThatIsStillOpenWhenItIsSettledKeepsNoCheckpointAfterAFailedWrite`.
