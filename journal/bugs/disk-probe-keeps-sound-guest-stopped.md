# The disk probe kept a guest with sound storage stopped

**Found by** a model-run test under libvirt. After an aborted switchover, a guest whose qcow2 image has a data file with a
relative name was never resumed.

**Cause.** The probe was given only the image's own file, so QEMU sought the data file by the name in the header.

**Fix.** It is given the data file that QEMU already has open.

**Test.** `QemuHazardsIT.aDiskWithADataFileIsTakenBack`.

**Cost.** None.
