# A bare guest with a memory file cannot move to an older agent

**Found by** a model-run test of the fixes for memory backends, which brought it in. The move fails three times, where it should wait.

**Cause.** An agent of de4e641b refuses the new `memoryFiles` field, as "another kind of hypervisor".

It is open, and has no test. Upgrade destinations first.
