# A hang-up freed a host on which the program's child still worked

**Found by** a model-run test of the tools.

**How it showed.** A Python program's tool outlived it. A second run began beside it, and guests landed there.

**Cause.** A free lock was taken as proof, but Python, ssh and sudo close the descriptors that hold it.

**Fix.** A run that was cut short also lasts while any process has it in its environment, or is a later orphan of its process group. A first fix watched only the program's own process. A daemon that both left the group and cleared its environment was still missed, until each run [marked its descendants by a resource limit](../program-runs.md#finding-what-a-run-left-behind).

**Test.** `LocalRunTest.aChildThatLacksTheLocks…`.

**Cost.** An unrelated orphan of that group keeps the host until it ends, or until `--program-ended`.
