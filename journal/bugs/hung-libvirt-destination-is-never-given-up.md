# A copy into a hung libvirt QEMU is never given up

**Open. Found by** a model-run test of the libvirt driver. The attempt stood 175 s after the incoming QEMU hung, and another VM
for that host got nothing (3 of 3). A hung bare QEMU is given up after 20 s.

**Cause,** as read from the code. `Arrival.write` blocks with no limit while the agent still answers, and nothing ends a
leased copy that delivers nothing.

**Fix.** None has been tried.

**Test.** `checks/known/drivers/hung-libvirt-destination-is-never-given-up` is expected to fail.
