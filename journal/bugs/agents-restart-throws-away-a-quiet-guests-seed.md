# A restart of the destination's agent threw away a quiet disk's seed

**Found by** a model-run test of [the fix that caused it](cut-off-destination-deletes-a-disk-that-was-copied-cold.md). The seed was set aside, and all was copied again.

**Cause.** The pulse stopped while the copies were at rest. libvirt's change of their owner then came long after the last beat, and looked like somebody's `cp -p`.

**Fix.** The pulse goes on while the copies' times are unchanged. That costs a look at each copy a second.

**Test.** `OwnWritesTest.theCopiesOfAQuietDiskKeepTheirPulse`.
