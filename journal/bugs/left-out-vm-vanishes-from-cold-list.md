# `status --cold` omitted a VM that files left out

Found by a model-run test of requests and later files. The VM stayed blocked, and was on no list.

**Cause.** The leader read the marks from the inventory's rows, and not from the VMs that the ledger keeps.

**Fix.** It reads them from the ledger's VMs.

**Test.** `HeldMovesTest.aVmThatMustMoveColdStaysOnThatListThoughTheFilesLeaveItOut`.

**Cost.** None.
