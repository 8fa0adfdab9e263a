# A guest that wrote its disk faster than its path was said to fit

**Found by** a model-run test of forecasts. At 150 MB/s of `disk_write_mb_s` on a path of 87.5, the plan gave 22 s, and the guest never moved.

**Cause.** The predictor knew only writes to memory.

**Fix.** It adds the disks' writes to those, and blocks a VM whose disks alone outrun its path, since a throttle is no sure cure for I/O.
The night still tries such a VM, as the figure is a guess.

**A wrong guess.** In the simulator, guests that wrote 60 to 150 MB/s on that path failed seven times. Having the dispatcher learn the disks' writes from
the attempt changed nothing, and was dropped. The simulated stream never gave a disk over half its rate, where real agents give it all that memory leaves: in a lab the guest
at 60 MB/s moved in 40 s. The simulator now does likewise.

| MB/s | plan, and its doubt | night before | night now |
| --- | --- | --- | --- |
| 20 | 32 + 7 s | 32 s | 32 s |
| 40 | 43 + 8 s | 81 s | 42 s |
| 60 | 54 + 10 s | never | 55 s |
| 80 | 80 + 17 s | never | 89 s |

**Tests.** `SeedsFollowThePlanTest.aGuestThatWritesItsDiskTooFastDoesNotFit`, and the one after it.

**Cost.** A guess that is too high gives "Does not fit". With no guess, a plan still knows nothing of a disk's writes.

## Disk writes are now measured

**Fixed.** With each sample of a guest's memory, its agent reads `query-blockstats` and reports each movable disk's rate over the last minute. That command reads only counters,
so unlike `query-block` it does not touch the storage. The leader adds up the disks that may have to move, and both its own plans and the command line's use that in place of `disk_write_mb_s`.
A cluster's plan with neither figure says [not known](../not-known.md).

A single window of 1.5 s was rejected without a trial: a guest's kernel flushes in bursts, and one burst would block a calm VM. The first sample after an agent starts still has only that window.

**Tests.** `SeedsFollowThePlanTest.aSurveyFindsDiskWritesThatTheFilesLeaveOut`, `NotKnownTest.theWritesOfDisksThatMoveAreNotKnownUntilTheyAreMeasured` and `DiskWriteMeterTest`.

**Cost.** The count includes overwrites. A guest that rewrites a small region faster than its path is now said not to fit, though its mirror might converge. The evacuation still tries it.
