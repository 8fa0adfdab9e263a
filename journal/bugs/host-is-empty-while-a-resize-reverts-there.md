# A host was called empty while Nova reverted a cold migration to it

**Found by** a model-run test of the OpenStack connector. The host's nova-compute was down, and booted the guest once it was back.

**Cause.** Nova calls a migration `reverted` before its source has done its half, and that was taken for the end.

**Fix.** Such a migration needs its source for as long as it holds room there. If Nova leaks that room, the operator must delete it.

**Test.** `VacancyProofsTest.roomThatIsHeldForNothingDoesNotCountButAnUnconfirmedResizeDoes`.
