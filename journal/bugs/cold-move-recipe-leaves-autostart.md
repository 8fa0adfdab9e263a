# The recipe for a cold move left a libvirt guest's autostart on

**Found by** a model-run test that followed the runbook. The old host booted a second copy when its power returned.

**Cause.** The recipe never said to undefine the domain there. `waves` touches no shut-off domain.

**Fix.** It says so now. No test reads the recipe, and it cost nothing.
