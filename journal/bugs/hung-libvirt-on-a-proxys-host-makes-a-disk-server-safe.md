# A disk's server was safe while libvirt hung on its proxy's host

**Found by** a model-run test of racks. A guest became the proxy's first client during the hang.

**Cause.** The agent looks for forwards only after its hypervisor has answered. The leader passed over listings that had no answer, so the host's old list stood as complete.

**Fix.** Such a listing puts the host's forwards [in doubt](failed-look-lists-no-forwards.md).

**Test.** `ServedDisksTest.norWhileItsHypervisorHangs`. The case's script now exits with 0.

**Cost.** No rack is safe while the hypervisor hangs on a host that serves some guest's disk.
