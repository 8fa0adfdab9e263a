# A late night turned green if a drain took its last VM

**Found by** a model-run test of the core. Status said "Done", 6 s before the deadline, of a hall that was empty 6 s after it.

**Cause.** Lateness went by the evacuation's own switchovers, and only by those of VMs that still ran.

**Fix.** The evacuation's record of a VM notes when a drain took it out of the hall. The VM's last crossing would not do, since a later drain would then make a punctual night late. VMs that have since ended or been excluded count too, and `drain --end evacuation` after the deadline is late as a cancel is.

**Test.** `KnownToTheLeaderTest.aNightIsLate…`.

**Cost.** One field in format 5.
