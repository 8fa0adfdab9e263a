# On a busy machine an open image could pass for closed

**Found by** `DiskIdentityIT.aDestinationTakesNoNameFromACopyThatIsOpen`, which failed twice on crowded cores.

**Cause.** By reading: `/proc/locks` is read in pieces, and skips a line if an earlier lock ends between two. The agent then asked the store, which opens and closes the file.
That ended the test's lock, since it was the same process's. A QEMU's would have stayed, but the listing of set-aside images and the reuse of a seed went by the table alone.

**Fix.** The table is read three times, and a seed's store is asked too. The tests hold their locks in another process, as QEMU does.

**Test.** None can make the kernel skip a line.
