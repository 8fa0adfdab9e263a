# A restarted agent resumed a guest that had been moved by hand

Found by a model-run test on real QEMU. The source's agent died in mid-copy, and the move was cancelled. The guest was
migrated by hand. The next agent gave `cont` to what was left, so it ran twice.

**Cause.** Every aborted attempt that an agent adopted resumed whatever had that name.

**Fix.** The agent releases only a copy that the attempt still owns, and the driver undoes only that attempt's stop. See
[copies and their owners](../own-copies.md).

**Test.** `HostAgentTest.anOldOutcomeLeavesANamesakeAlone`, and the model's `RESUME_BY_NAME`.

**Cost.** One inspection before a restarted agent resumes its guest.
