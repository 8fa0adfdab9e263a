# `prepare --watch` exited with 0 when the preparation was ended

**Found by** a model-run test of commands.

**How it showed.** It said "No disk has to move".

**Cause.** It never asked whether the preparation was still in force.

**Fix.** It says that it was ended, and exits with 3.

**Test.** `OperatorIT.aWatchedPreparation…`.
