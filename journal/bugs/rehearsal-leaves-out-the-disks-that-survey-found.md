# A rehearsal left out the disks that the survey had found

**Found by** a model-run test of the manual. A guest had a disk of 500 GiB that `vms.csv` did not mention. The survey planned 620 s and found no problem, and `simulate` took 2.8 s.

**Cause.** The simulator takes disks only from `vms.csv`, which a survey never overwrites.

**Fix.** `survey --write-lab` reports a problem that names the VMs whose moves would carry over a tenth more than their rows say.

**Test.** `UnstatedDisksTest`.

**Cost.** The operator must still fill in `disk_gib`. No file of `lab/` holds disks.
