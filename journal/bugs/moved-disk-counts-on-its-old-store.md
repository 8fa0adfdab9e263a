# A moved disk counted on its old store

**Found by** the outside check of the promises.

**How it showed.** The night ended "Not confirmed" until the leader was restarted, and a drain called the new store's rack empty.

**Cause.** The leader indexed VMs by store only when the files changed.

**Fix.** `StorageUsers` follows each change of a VM, and a committed copy counts on its new store at once. See [One
verdict](../evidence-for-safe.md).

**Test.** `OpenFilesTest.aMovedDiskCounts…`.
