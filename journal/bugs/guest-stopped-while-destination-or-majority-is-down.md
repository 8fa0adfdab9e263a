# A guest runs nowhere while its destination or the schedulers are out of reach

**Open. Found by** a model-run check of a recorded night. After `READY`, a fault of 25 s stopped the guest for as long.

**Cause.** Only the log may release it, since silence cannot be told from a running copy.

**Left to do.** No fix has been tried. The avoidable part is that the leader commits to a host that it no longer hears.

**Test.** Its script in `checks/known`, expected to fail.
