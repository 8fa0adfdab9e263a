# A guest with a memory file could not leave an agent of abb7adee

**Found by** a model-run test of the fixes for guests.

**How it showed.** Its move to a newer agent failed three times with "another kind of hypervisor", and the destination was closed.

**Cause.** The newer agent refused the field `memory_files`, which abb7adee sends. [The fix for the other direction](memory-file-guest-cannot-move-to-an-older-agent.md) brought it in.

**Fix.** Both forms are read. [Three more regressions](slow-system-disk-keeps-a-uefi-guest-from-moving.md) were mended with it.

**Test.** `QemuDescriptionTest.thatOfAnEarlierAgentIsRead`.

**Cost.** The reader keeps a form that no release sends.
