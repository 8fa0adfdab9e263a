# `move --to --watch` says "done" and exits with 0 when its guest dies at the source

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built. Class names are those of that release.

**Fault.** The guest's process ends while `waves move web --to b-1 --watch` is copying it. The command prints "done; 0 moved, 0 left" and exits with 0. `waves drains` shows the move as done, with no reason.
The guest runs nowhere, and never reached `b-1`. It showed in 2 of 2 runs. The same happens if a shut-off VM is left by `waves leave`. If the guest lives, it arrives.

**Promise.** Exit status 0 means that the command succeeded. `status VM --watch` exits with 3 for a VM that is gone.

**Cause.** `RankedRequests.drains` leaves out a VM that is not present, so `DrainRows.row` finds nothing left and says `DONE`. `Presences.vanished` counts a loss only if the agent was away.
That suits a drain, whose aim is an empty host, but not a request whose aim is that a VM be somewhere.

**Right.** Exit with 3 and name the VM, or go on waiting while the request stands. A `--put-back` drain is also "done", with no reason, when a guest ends or is left on its temporary host.

**Test.** `checks/known/run answers/move-watch-exits-0-though-its-guest-never-moved`, which is expected to fail.
