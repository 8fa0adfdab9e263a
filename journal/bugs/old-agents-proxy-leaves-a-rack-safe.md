# In mid-upgrade, an older agent's silence about a proxy is believed

**Found by** a model-run test of the racks. A guest reached a disk in the hall through a local proxy, its agent was of de4e641b, and that rack was called safe.

**Cause.** Such an agent lists no server for a local proxy, just as for a local disk.

**Fix.** Its guests may use anything, so every rack, store and host is unknown. The narrower rule for its folders' stores is gone.

**Test.** `OpenFilesTest.noRackIsSafeWhileAGuestsAgent…`, which failed before.

**Cost.** Nothing is safe or empty until the last agent with a guest is upgraded.
