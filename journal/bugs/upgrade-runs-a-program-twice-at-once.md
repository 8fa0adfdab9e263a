# An upgrade in a rolling drain ran the program twice at once

**Found by** a model-run test of [a program's runs](../program-runs.md), which had brought it in. The old command was killed while its
program worked, everything was upgraded, and the command was repeated.

**Cause.** The old run was in no log, and the new command looked only there.

**Fix.** It also waits for the lock that the last release left.

**Test.** `LocalRunTest.aRunThatTheLastReleaseStartedIsSeenByItsLock`.
