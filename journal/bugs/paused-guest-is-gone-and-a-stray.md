# After a restore, the runbook would have ended a guest's only copy

**Found by** a model-run test of restores, with real agents and QEMU.

**How it showed.** A guest had moved after the backup, and its owner had paused it. The restored cluster listed it as gone and as a stray, and the runbook said to end strays.

**Cause.** A stopped guest on another host than the log's was always taken for a stale copy.

**Fix.** Once an era has begun, such a guest is taken in if the log has its VM nowhere, and did not see it end as any guest may. It could still be stale, so a guest of its name that runs elsewhere takes its place.
Of any other stopped stray whose VM is gone, status says that it may be the only copy. The runbook ends a copy only if its guest runs elsewhere.

A first fix changed only the words, and left status calling the guest gone.

**Test.** `RestoreTest.aPausedGuestWhoseWholeMoveWasLostIsFoundWhereItIs`, and `AbsenceTest.aRunningGuestTakesThePlaceOfOneThatWasFoundStoppedAfterARestore`.

**Cost.** One field in format 5, `found_stopped`. A stale copy can pass for the guest until one of its name runs elsewhere.
