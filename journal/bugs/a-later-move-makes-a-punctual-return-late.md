# A later move makes a punctual return late

**Partly open. Found by** a model-run test of [the fix for late nights](move-back-of-the-late-vm-erases-a-late-night.md). After a punctual return's deadline, a VM that was no part of it was moved the same way. The return then read "Ended late".

**Cause.** A return names no hosts, so both `Dropouts` and status took every VM for its own. Status had always done so while that VM was away, and the fix made it last.

**Fix.** `Dropouts` counts only a return's own VMs, so it no longer lasts. Status still calls the return late while that VM is away: `Errand` and `VmCounts` would have to tell a return's VMs from others. That was not tried.

**Tests.** `TrueStatusTest.aPunctualReturnIsNotLateOnceALaterMoveIsUndone`. `norWhileThatVmIsAway` is expected to fail.

**Cost.** None.
