# After a restore, a paused guest's only copy was called a stray

**Found by** a model-run test of restores, with real agents and QEMU.

**How it showed.** A guest moved after the backup, and its owner paused it. The restored cluster called it both gone and a stray, which the runbook said to end.

**Cause.** The leader followed a VM to another host only if it ran there. No earlier fix is known to have brought it in.

**Fix.** After a restore such a guest is [taken in where it is](paused-guest-is-gone-and-a-stray.md).

**Test.** `RestoreTest.aPausedGuestWhoseWholeMoveWasLostIsFoundWhereItIs`.

**Cost.** One field in format 5. A stale copy can pass for the guest until one of its name runs elsewhere.
