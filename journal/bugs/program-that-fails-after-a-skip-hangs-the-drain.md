# A program that failed after `--skip` hung its drain

**Found by** a model-run test of [a program's runs](../program-runs.md), which had brought it in. The operator skipped a host whose
program hung, and ended the program. The command then neither ended nor went on.

**Cause.** After a failure the command started no more programs, and waited for the pause. But the failure of a host that is back pauses nothing.

**Fix.** It stops only while a host that failed is still out, and exits with 1 in the end. A first try went by whether the failure was
accepted, which it always is, and the bug still showed.

**Test.** `DrainIT.aProgramThatFailsOnAHostThatWasSkippedDoesNotHoldUpTheRest`.
