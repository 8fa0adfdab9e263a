# After `--program-ended`, a repeat waited for ever for a background job of the failed run

**Found by** a model-run test of [the fix](restore-runs-a-program-twice-at-once.md) that had brought it in. The program left a background job, and exited with 255, as `ssh HOST reboot` does.

**Cause.** That job kept the host's new lock, which the operator's word did not reach.

**Fix.** `--program-ended` deletes that lock on its machine, as the waiting command advises.

**Test.** `LocalRunTest.theOperatorsWordFreesAHostFromWhatARunLeftBehind`. **Cost.** None.
