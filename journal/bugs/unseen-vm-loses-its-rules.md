# A VM that no hypervisor has listed loses its rules when files drop it

**Open.** Found by `bench/faults`: one seed in 2,000.

**How it shows.** A host loses power before its first listing. Later files leave out that host and its VMs. A tenant boots one of them
elsewhere. It is found as a new VM, and is moved onto the host of a member of its spread group.

**Cause.** `LeftOut` keeps the row of a VM that is gone only if a hypervisor has listed it, or a command has named it.

**Why it is not fixed.** No fix was tried. Dropping a row is also how a mistyped name is withdrawn, and the log cannot tell the two apart.
A fix would keep such a row as gone, without leaving its rack unknown.

**Test.** `NewFilesTest.aVmThatNoHypervisorListedKeepsItsRowWhenFilesDropIt`, expected to fail.
