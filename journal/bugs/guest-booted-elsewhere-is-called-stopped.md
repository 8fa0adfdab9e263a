# A guest that was booted elsewhere was called stopped

**Found by** a model-run test under libvirt. A source lost power in a pause and was declared off. The guest was booted on
another host and found there, yet headed status as stopped for as long as the old host stayed off.

**Cause.** The aborted attempt stays open for its source, and status took its stopped copy for the VM.

**Fix.** An uncommitted attempt says that a VM is stopped only while the log has that VM at its source.

**Test.** `TrueStatusTest.aGuestThatWasBootedElsewhereIsNotCalledStoppedForItsDeadSource`.

**Cost.** None.
