# After `resolve` both hosts kept the definition, with autostart

**Found by** a model-run test of the libvirt driver. The destination's QEMU died with its agent after the resume. After the
revert and a reboot, the guest ran on both hosts.

**Cause.** The definition was removed only as part of destroying a guest, and a shut-off domain is no guest.

**Fix.** Settling is a step of its own, which follows the logged outcome even with no guest. A label in the stored
definition names the attempt, so it works after a reboot, and removes nobody else's.

**Test.** `LibvirtDriverIT.aRevertAfterTheResumeLeavesNothingAtTheDestination`.

**Cost.** One more write of the definition at each end, outside the pause.
