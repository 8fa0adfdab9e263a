# QEMU refused an owner's `cont` just after a `stop` in mid-copy

**Found by** a model-run test that gave `cont` 0.1 s after `stop`, on sound storage.

**Cause.** The [guard against outages](storage-outage-in-copy-drops-disk.md) drained every paused guest into a final copy, in
which QEMU refuses `cont`, and only then probed the storage.

**Fix.** It probes at once, and breaks the copy if the storage answers.

**Test.** `QemuHazardsIT.aGuestThatIsPausedOnSoundStorageIsNotDrainedIntoAFinalCopy`.

**Cost.** None. A copy that is near its end still reaches that state at once, for as long as the probe takes.
