# A dead agent's start program left a second QEMU

**Found by** a model-run test of the QEMU driver. That QEMU replaced the sockets of the guest that then arrived, which
could never move again.

**Cause.** Nothing recorded a run of the start program, so the next agent took the copy for absent. A second process
with a listed name was hidden.

**Fix.** `PendingStart` is written before the program runs. Until its QEMU answers or its time is up, the copy counts as
being received, and destroying it waits for that QEMU. The same holds for a start that timed out after handing QEMU to a
service. A QEMU that comes later still is listed.

**Test.** `QemuOwnershipIT.theQemuOfAStartProgramThatOutlivesItsAgentIsWaitedForAndEnded`.

**Cost.** The retry to that host waits for the earlier QEMU, for up to the start's time limit.
