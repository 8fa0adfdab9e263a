# A later move makes a punctual return late

**Found by** a model-run test of [the fix for late nights](move-back-of-the-late-vm-erases-a-late-night.md). After a punctual return's deadline, a VM that was no part of it was moved the same way. The return then read "Ended late".

**Cause.** A return names no hosts, so both `Dropouts` and status took every VM for its own. Status had always done so while that VM was away, and the fix made it last.

**Fix.** `Dropouts` counts only a return's own VMs, so it no longer lasts. Status now counts only those too, in `EvacuationProgress`, unless an `evacuate` has added hosts to the return.

**Tests.** `TrueStatusTest.aPunctualReturnIsNotLateOnceALaterMoveIsUndone` and `norWhileThatVmIsAway`.

**Cost.** None.
