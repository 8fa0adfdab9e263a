# A soft-deleted guest ran on at its destination

**Found by** reading, and then seen on a real cloud. A server was deleted under `reclaim_instance_interval` after its landing, while Nova still
named its source. Nova later had it as `SOFT_DELETED` on the destination, where it ran.

**Cause.** Nova sends the order to the host in its record. Its periodic check only warns of a soft-deleted guest that runs.

**Fix.** Once a migration is recorded, the driver repeats the soft deletion of a guest that is not shut down, at the host that Nova then names.

**A worse case beside it,** read and not seen. The driver refused a restore in that window, as it does any boot. Nova's API has cleared `deleted_at`
by then, and Nova reclaims such a server at its next look. The restore now succeeds without a boot. The guest still runs at its destination, or is
booted once it is known to stay.

**Test.** `checks/nova soft-delete early-restore`. No test has a restore before an abort.

`checks/nova restore-before-abort` has since run a restore before an abort. It passed: the server was `ACTIVE`, and booted once more at its source.
