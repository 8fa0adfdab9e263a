# `return` was blocked by the outward window of a VM that files left out

Found by a model-run test of requests and later files. The advice was to edit a row that no file had.

**Cause.** Closed windows were cleared only in the inventory's rows.

**Fix.** They are also cleared for the VMs that the ledger keeps without a row.

**Test.** `WayHomeTest.aClosedWindowDoesNotHoldAVmThatTheFilesLeaveOut`.

**Cost.** It is a rule of log format 3.
