# `virsh autostart --once` stayed on at the source, and did not travel

**Found by** a model-run test of the libvirt driver. The source lost power after the commit, and started a second copy as it
booted.

**Cause.** The driver knew only the lasting flag.

**Fix.** Both flags are held back, carried and restored together, as `Autostart`.

**Test.** `LibvirtDriverIT.autostartOnceIsHeldBackAndTravels`.

**Cost.** One more call in the pause.
