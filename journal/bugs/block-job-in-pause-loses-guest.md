# A block job that begins just after the stop crashes a bare QEMU

**Found by** a model-run test that gave `block-stream` on hearing the `STOP` event.

**Seen.** QEMU aborted on a write to an inactive image, and the guest was gone.

**Cause.** The last check for jobs comes before the stop. QEMU accepts a job until it gives up its disks, and then gives
them up under it. The agent hears of the job and ends the attempt, but drains the final copy.

**Fix.** The agent gives each disk up itself, by name, right after its stop. QEMU refuses that if a job has just put its filter
on the disk, and refuses a job on a disk that has been given up. See [the design](../others-acts.md).

**A job on a lower image** that began between the last check and that command was still given up under. On 10.0.2 it ran on, and by QEMU's
source it skips its writes meanwhile. A latch on each lower image did not keep it out. So the agent gives nothing up once it has heard of a job,
and afterwards cancels any that it finds, which costs one more command in the pause.

**One that also ended** before that cancel still killed the guest: 10.0.2 aborted in `bdrv_co_write_req_prepare`, in 2 of 2 runs with the cancel held back. Each lower image now gets an unused `blkdebug`
filter that shares no writes, so QEMU refuses the job. That costs one command for each before the stop, and one after an abort. If QEMU refuses a filter, as for an image that has a writer, only the cancel is left.

**Before QEMU 10.0** nothing keeps a job out, and the agent cancels the copy. That has been run on 10.0.2 with the disks not given up, but on no older QEMU.

**Tests.** `QemuHazardsIT.aBlockJobIsKeptOutOfThePause`, and the four after it.
