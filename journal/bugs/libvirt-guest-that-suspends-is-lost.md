# Under libvirt, a guest that suspended itself in its copy was lost

**Found by** a model-run test with a Linux guest. The first attempt failed as it should. The second left QEMU in
`postmigrate`, from which a sleeping guest cannot be woken.

**Cause.** libvirt's clean-up after the first copy calls the guest running, and the driver believed that.

**Fix.** QEMU is asked before a guest is described, sampled or sent, at each poll of its copy, and before the stop. A
listing gives its state as the reason why it cannot move.

**Test.** `LibvirtDriverIT.aSleepingGuestThatLibvirtCallsRunningIsNotSent`.

**Cost.** One more monitor command for each poll and each listed guest, so a listing now taints a domain too.
