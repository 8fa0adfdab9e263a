# `return` took a VM that never belonged to the hall

Found by a model-run test of the core. A drain had once brought it into the hall, and that had been undone.

**Cause.** The undoing move made the host that it left the VM's home.

**Fix.** Such a move leaves the home as it was.

**Test.** `MovesBackTest.itLeavesItsVmOutOfALaterReturn`.
