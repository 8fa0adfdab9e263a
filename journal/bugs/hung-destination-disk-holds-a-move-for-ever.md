# A hung disk at a destination held a move for ever

**Found by** a model-run test of guests and their disks.

**Cause.** No wait for a copy's storage had a limit, so the seed never failed.

**Fix.** The destination reports a write that has waited for 30 s, a flush that has for 300 s, or a folder that does not
answer, as it does a full disk. The request itself is left alone, and the seed goes on if it ends.

**Test.** `SeedHazardsIT.aServerThatTakesNoMoreWritesIsReported`.

**Cost.** None.
