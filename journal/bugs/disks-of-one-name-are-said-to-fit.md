# Two local disks of one name were planned, and seeded, for one host

**Found by** a model-run test. Two guests each had `debian12.qcow2`. The survey said "Fits", both were seeded, and the second was blocked once the first had landed.

**Cause.** A seed lies under a hidden name, so the real one was found taken only in the night.

**Fix.** A local disk's name is a [claim](survey-misses-fixed-console-ports.md), under libvirt and bare QEMU alike. The files in a destination's folder hold their names.
`prepare` starts a check too, and of two rivals' seeds that were placed on one host before its answer, the later is placed again.

**Test.** `DiskNamesTest`, and those of claims.

**Limits.** An agent lists at most 3,000 names, within 2 s. Beyond that the survey names the host as one that did not say all.
