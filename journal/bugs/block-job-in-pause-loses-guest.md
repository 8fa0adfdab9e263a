# A block job that begins just after the stop crashes a bare QEMU

**Found by** a model-run test that gave `block-stream` on hearing the `STOP` event.

**Seen.** QEMU aborted on a write to an inactive image, and the guest was gone.

**Cause.** The last check for jobs comes before the stop. QEMU accepts a job until it gives up its disks, and then gives
them up under it. The agent hears of the job and ends the attempt, but drains the final copy.

**Fix.** The agent gives each disk up itself, by name, right after its stop. QEMU refuses that if a job has just put its filter
on the disk, and refuses a job on a disk that has been given up. See [the design](../others-acts.md).

**Left,** by reading. A job on a lower image of a chain that begins between the last check and that command, about a
millisecond, is still given up under.

**Test.** `QemuHazardsIT.aBlockJobIsKeptOutOfThePause`.
