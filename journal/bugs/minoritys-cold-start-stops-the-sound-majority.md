# A cold start that only a minority knew stopped the sound majority

**Found by** a model-run test of [the fix for a forked log](backup-from-before-a-restore-forks-the-log.md), which had brought it in. Two of five
recorded a cold start and died. After the next reboot the other three stopped, and moving their folders away lost an acknowledged command.

**Cause.** A disk that had been compared was known only by its present generation, which a reboot changes.

**Fix.** A disk keeps the last generation in which it took part.

**Test.** `ColdStartsTest.aDiskThatWasComparedStaysSoundThroughReboots`.
