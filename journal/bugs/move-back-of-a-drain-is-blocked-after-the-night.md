# After a night, a drained VM could not be moved back

Found by a model-run test of the core. Each `move --back` was acknowledged, and the guest stayed blocked.

**Cause.** The move that undoes a drain's keeps off every evacuated host, whichever came first.

**Fix.** If the old host is being evacuated, the command is the evacuation's own move back, which outranks an earlier `evacuate`.

**Test.** `MovesBackTest.anEvacuateCallsItOffAndALaterOneOutranksThat`.
