# A guest that was told to reboot was killed by its copy

**Found by** a model-run test with a Linux guest. It ended its shutdown during a long copy. libvirt needs the domain's job
to reset it, waited 30 s for that, and then killed it.

**Cause.** libvirt calls such a guest running, so the copy went on and kept the job.

**Fix.** A copy ends as soon as QEMU says that its guest is not running, as with
[one that sleeps](libvirt-guest-that-suspends-is-lost.md).

**Test.** `LibvirtDriverIT.aGuestThatQemuNoLongerRunsEndsEvenACopyThatStandsStill` shows the rule, with a guest that sleeps.

**Cost.** The attempt is lost.
