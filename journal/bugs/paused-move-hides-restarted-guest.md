# A move that had not begun hid its guest's restart

Found by a model-run test on real QEMU. During `pause`, a guest with an admitted move was booted on another host. Status
had it `MOVING` on the old one for as long as the pause lasted.

**Cause.** Listings ignore a VM that has an undecided attempt, and a copy that has not begun never looks at its guest.

**Fix.** The leader aborts an attempt whose source's listing lacks the guest (`Census.orphans`). The listings then apply
as usual.

**Test.** `DoubtTest.aMoveThatHasNotBegunEndsWithItsGuest`.

**Cost.** None.
