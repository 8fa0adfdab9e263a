# An agent that came back destroyed a running guest

Found by a model-run test of moves under faults. A source lost power before it had dropped its copy. Much later the VM
was booted there, and the returning agent destroyed it.

**Cause.** `Source.act` destroyed by name, on an outcome of any age.

**Fix.** Both sides inspect first, and destroy only the attempt's own copy, and never one that runs. See [copies and
their owners](../own-copies.md).

**Test.** `DoubtTest.aSourceThatComesBackSparesAGuestThatWasBootedThereSince`,
`HostAgentTest.anOldOutcomeLeavesANamesakeAlone` and `aSecondCopyThatRunsIsPausedAndKept`, and the model's
`DESTROY_BY_NAME`.

**Cost.** Two more calls to the source's hypervisor for each move, both after the pause.
