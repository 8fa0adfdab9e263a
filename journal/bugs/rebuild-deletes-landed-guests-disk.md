# Nova deleted the disk of a guest that had landed and was not yet recorded

**Found by** resetting such a server's state while its destination's nova-compute was down, and then rebuilding it.

**Cause.** The driver refused only to boot it. Nova takes a missing domain for a stopped one, and deletes before it boots.

**Fix.** The driver also refuses the power-off with which a stop, a rebuild, a resize and a shelve begin, and a soft reboot. Its last
steps wait for any other task to end. A rollback after a reset now runs whole, where it had left the destination's folder behind.

**Test.** `checks/nova unrecorded`.

A soft deletion follows the guest too. `checks/nova soft-delete early-restore restore-before-abort` tests that for live migrations, and `checks/nova --local restore-cold` for [cold ones](restored-shut-off-server-never-starts.md).
