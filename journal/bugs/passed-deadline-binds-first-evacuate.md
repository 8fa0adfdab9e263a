# A deadline that had passed bound the first `evacuate`

Found by a model-run test of the command line. A night that was put off was late from its first second.

**Cause.** A scheduled deadline lapsed only for a later `evacuate`.

**Fix.** It lapses for the first too, and for `schedule --start`.

**Test.** `LaterStartsTest.aGivenDeadlineThatHasPassedBindsNothing`.

**Cost.** It is a rule of log format 3.
