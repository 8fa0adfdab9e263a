# `drain --put-back --dry-run` lists moves back that the real drain cannot make, and exits with 0

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built. Class names are those of that release.

**Fault.** Two guests of one spread group share `a-1`. The dry run lists both going out and coming back, and exits with 0. In the real drain the second is blocked on its way back, and the drain never ends.
With `WAY=cordon`, the host is cordoned instead, and neither guest returns. No other request is open. It showed in 2 of 2 runs, and in 1 of 1 with a cordon. Without the rule, both return.

**Promise.** `--dry-run` lists "the VMs that could not move", and "exits with 3 if a VM would be blocked".

**Cause.** `DrainPreview.take` plans only the way out. It then writes down a move back for each VM, with no check.

**Right.** Check each way back as `PutBacks.mayGoHome` does. A host that is filled past its limit at the start, and a window that closes before the way back, are not checked either.

**Test.** `checks/known/run answers/dry-run-passes-a-put-back-that-is-blocked`, which is expected to fail.
