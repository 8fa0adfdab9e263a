# An aborted switchover left holes in a disk that was being streamed

**Found by** a model-run test. A bare QEMU's `block-stream` ended without an error, and 1.5 MiB of its disk read as zeroes.
With no speed limit, the job crashed the source's QEMU in the pause.

**Cause.** From the final copy until `cont` the disks are inactive. QEMU then skips the job's writes, and counts them as done.
The driver never asked about jobs. A job was also lost when its guest landed.

**Fix.** A block job is an obstacle in the listing, as under libvirt. It is asked about again before the copy and before the
stop, and one that begins in a copy ends that copy.

**Test.** `QemuHazardsIT.aBlockJobEndsACopyAndKeepsOffTheNext`.

**Cost.** The guest is blocked until its job ends. QEMU itself refuses a `block-stream` while the disks are given up.
