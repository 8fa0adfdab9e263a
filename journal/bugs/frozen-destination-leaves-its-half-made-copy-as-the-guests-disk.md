# A frozen destination left its half-made copy under the guest's name

**Found by** a model-run test of [the fix that caused it](cut-off-destination-deletes-a-disk-that-was-copied-cold.md). The host stood still for 8 s in a write, and the VM was then blocked by that file.

**Cause.** Any write that was stamped over 5 s into a freeze was taken for somebody else's. The host's own landed then too.

**Fix.** A write in a gap of under 30 s is the stream's own. After a longer one [the copy is set aside](destination-that-lost-its-network-deletes-a-disk-that-was-copied-cold.md), so the VM moves on.

**Test.** `OwnWritesTest.aWriteThatAShortStallHeldUpIsTheStreamsOwn`.
