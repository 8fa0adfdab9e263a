# A destination that was declared off autostarted a second copy

**Found by** a model-run test of the libvirt driver. The destination lost power after the resume, the source took the guest
back, and the destination booted.

**Cause.** Autostart was turned on at the resume, while the commit could still be reverted.

**Fix.** It waits until the log says that the guest has landed. The definition's label says what is owed, so a destination
that reboots just then turns it on once the guest runs there again.

**Test.** `LibvirtDriverIT.theDefinitionMovesWithTheGuestAndNeverAutostartsInTwoPlaces` and
`hostsThatRebootAfterTheLandingStillSettle`.

**Cost.** After a reboot in that moment, the guest [waits for an operator](power-cut-strands-autostart-guest.md).

**A hole in the first fix.** A new agent took any arrival that the log was done with for a landed one. But the log also forgets a
reverted attempt, when its off host leaves the inventory, and that host would have started the guest on its return. The welcome
now lists the host's VMs, and only those count: `HostAgentTest.anEarlierArrivalHasLandedOnlyIfTheLogHasItsGuestHere`.
