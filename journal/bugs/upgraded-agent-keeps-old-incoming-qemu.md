# An upgraded agent never dropped the QEMU that its predecessor was starting

**Found by** a model-run test of upgrades. A destination's agent of an earlier release was stopped while its start program
ran. The empty QEMU stayed for good, and every later attempt there failed.

**Cause.** That QEMU had no note, no file of a pending start and no capability, so it counted as somebody else's.

**Fix.** An attempt may drop a QEMU at its VM's sockets that no other attempt claims, holds no guest and has not been told
where to listen. That is asked at the moment of the order.

**Test.** `QemuOwnershipIT.anEmptyQemuThatNobodyHasNotedIsDroppedUnlessItHasSinceBeenPutToUse`.

**Cost.** A QEMU that someone has just started by hand with `-incoming defer`, at those sockets, can be ended too. One that
comes only after its attempt was cleared up costs the next attempt there, or is listed as a stray if there is none.
