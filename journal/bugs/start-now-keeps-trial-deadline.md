# `evacuate --start now` kept a trial's deadline

Found by a model-run test of the command line. A sound night was refused as late.

**Cause.** While VMs were due, a start counted as new only if it changed when moves could begin, and `now` did not.

**Fix.** Any start that differs from the one in force is new.

**Test.** `LaterStartsTest.aStartOfNowIsANewOne`.

**Cost.** It is a rule of log format 3.
