# `drain --resume` after a failed program hung a rolling drain

**Found by** a model-run test of the operator's tools. The program failed on one host while it still worked on another, and the operator resumed the drain.
The command neither ended nor ran the program again.

**Cause.** The command kept a halt of its own beside the ledger's pause, and a resume lifted only the latter. The fix of
`program-that-fails-after-a-skip-hangs-the-drain` had mended one way for the two to differ.

**Fix.** The command's halt is gone. Only the ledger's pause holds it, so a resume runs the program again. A host on which it then succeeds no longer counts as failed.

**Test.** `DrainIT.aResumeAfterAFailedProgramLetsTheCommandThatStillRunsGoOn`. **Cost.** The next host starts one poll later.
