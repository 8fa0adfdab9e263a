# `survey` replaced the inventory, and then exited with 2

**Found by** a model-run test of the operator's tools, beside schedulers of another release. Status 2 says that nothing changed.

**Cause.** Any `BadInput` gave 2, even one from a step after the command's commit.

**Fix.** After a commit, every command turns that into status 1, and says that it was committed.

**Test.** `ClientCommandTest`. **Cost.** None.
