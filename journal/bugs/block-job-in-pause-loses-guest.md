# A block job that begins just after the stop crashes a bare QEMU

Open.

**Found by** a model-run test that gave `block-stream` on hearing the `STOP` event.

**Seen.** QEMU aborted on a write to an inactive image, and the guest was gone.

**Cause.** The last check for jobs comes before the stop. QEMU accepts a job until it gives up its disks, and then gives
them up under it. The agent hears of the job and ends the attempt, but drains the final copy.

**Why it is open.** No fix was built. To cancel the job or break the copy on hearing of it would only race with QEMU, and a
broken copy puts the disks at risk. We know of no command that keeps another monitor from beginning a job.

**Test.** `QemuHazardsIT.aBlockJobIsKeptOutOfThePause`, expected to fail. The crash is a race, so it shows what that takes.
