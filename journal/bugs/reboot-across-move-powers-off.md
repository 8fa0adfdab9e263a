# A `virsh reboot` that outlasts the move becomes a power-off

Open.

**Found by** a model-run test whose guest ended its shutdown only after the switchover.

**Seen.** The guest stayed shut off at its destination.

**Cause,** by reading. libvirt reboots a guest by asking it to shut down, and keeps the pending reboot in the source's daemon
alone. `virsh migrate` was not tried.

**Why it is open.** No fix was built. We know of no call that tells of a pending reboot, and to start a guest that has shut
down would be a guess.

**Test.** `checks/known/run drivers/reboot`.
