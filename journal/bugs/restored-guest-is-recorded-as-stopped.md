# A guest that was restored in its move was not booted after its host's reboot

**Found by** `checks/nova dead-destination`, when it first ran after `restore-before-abort`.

**How it showed.** The guest stayed shut off, and Nova then stopped its server.

**Cause.** The driver puts a boot off until the offer is withdrawn. Nova ignores the boot's event while the server has a task, so its record said "shut down" until its
next comparison, up to ten minutes later. After a reboot it resumes only what it has recorded as running.

**Fix.** The driver records the power state after that boot.

**Tests.** Those two parts, which failed before. `restore-before-abort` now reads the power state too.
