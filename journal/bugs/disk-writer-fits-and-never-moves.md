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
