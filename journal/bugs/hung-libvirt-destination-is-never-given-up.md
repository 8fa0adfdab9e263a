# A copy into a hung libvirt QEMU is never given up

**Found by** a model-run test of the libvirt driver. The attempt stood 175 s after the incoming QEMU hung, and another VM
for that host got nothing (3 of 3). A hung bare QEMU is given up after 20 s.

**Cause,** as read from the code. `Arrival.write` blocks with no limit while the agent still answers, and nothing ends a
leased copy that delivers nothing.

**Fix.** [The leader ends such a copy](../stuck-copies.md), whatever the driver. With libvirt and an emulated guest it then ended as
"the hypervisor of b1 takes none of its memory".

**Test.** `StuckCopiesTest.aCopyIntoAHungHypervisorGivesUpTheLinkAndThenGoesElsewhere`.
