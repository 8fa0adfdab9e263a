# QEMU refuses a `cont` just after a `stop`, in a copy that may be throttled

Open. It is what is left of [an earlier bug](brief-stop-in-copy-leaves-guest-paused.md).

**Found by** a model-run test that gave `cont` 0.1 to 0.3 s after `stop`, on a busy guest with a qcow2 disk.

**Seen.** "Migration is not finalized yet", and the guest stayed paused. After 0.6 s, or with a raw disk, `cont` worked.

**Cause,** by reading. Such a copy always counts as near its end, so QEMU begins a final copy at the stop. The agent breaks
that only after it has probed the storage, and QEMU answers late in a final copy.

**Why it is open.** No fix was built. To break the copy unprobed would
[cost a disk](storage-outage-in-copy-drops-disk.md) when the storage is away, which is worse. The agent does not see the
refused `cont`, so to resume the guest would be a guess.

**Test.** `checks/known/run drivers/brief-stop`.
