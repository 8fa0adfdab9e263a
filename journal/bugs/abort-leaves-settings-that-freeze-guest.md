# A cancelled copy left settings that froze the guest in its next migration

**Found by** a model-run test of the connectors. After `waves cancel`, `virsh migrate --live` stopped the guest for its
whole copy.

**Cause.** libvirt puts its parameters back in one command, which QEMU refused because of the driver's throttle limit. The
driver put back only two.

**Fix.** The driver notes all of QEMU's migration parameters and capabilities before the copy, and restores them when it
settles, as does a later agent.

**Test.** `LibvirtDriverIT.anAbortedMoveLeavesTheGuestAsItWas`, which now ends its copy while the limit is at its lowest.

**Cost.** Four monitor commands, outside the pause.
