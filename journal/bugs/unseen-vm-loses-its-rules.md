# A VM that no hypervisor had listed lost its rules when files dropped it

Found by `bench/faults`: seed 1175 of 2956e01.

**How it showed.** A host lost power before its first listing. Later files left out that host and its VMs. A tenant booted one of them
elsewhere. It was found as a new VM, and was moved onto the host of a member of its spread group.

**Cause.** `LeftOut` kept the row of a VM that is gone only if a hypervisor had listed it, or a command had named it. Dropping a row is
also how a mistyped name is withdrawn, and the log cannot tell the two apart.

**Fix.** It need not. `WithdrawnRows` keeps such a row out of sight, and it counts again only if a guest of that name is found. Keeping it
as a gone VM was weighed, and would have left every mistyped name in status for good. The simulated operator now drops any VM's row.

**Test.** `NewFilesTest.aVmThatNoHypervisorListedKeepsItsRowWhenFilesDropIt`.

**Cost.** A field in format 3's snapshot, of at most 10,000 rows. Beyond that the oldest are forgotten.
