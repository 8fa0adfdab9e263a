# `move --to --watch` says "done" and exits with 0 when its guest dies at the source

**Found by** a model-run test of b41f9d86 on real processes. Class names are those of that release.

**Fault.** The guest's process ends while `waves move web --to b-1 --watch` is copying it. The command prints "done; 0 moved, 0 left" and exits with 0. `waves drains` shows the move as done, with no reason.
The guest runs nowhere, and never reached `b-1`. It showed in 2 of 2 runs. The same happens if a shut-off VM is left by `waves leave`. If the guest lives, it arrives.

**Promise.** Exit status 0 means that the command succeeded. `status VM --watch` exits with 3 for a VM that is gone.

**Cause.** `RankedRequests.drains` leaves out a VM that is not present, so `DrainRows.row` finds nothing left and says `DONE`. `Presences.vanished` counts a loss only if the agent was away.
That suits a drain, whose aim is an empty host, but not a request whose aim is that a VM be somewhere.

**Fix.** A request's row reads all its members, and not only those that can move. One that does not run is named in the reason, so `--watch` exits with 3. One whose switchover has yet to land keeps the request running, since that may be reverted.

**Tests.** `RequestOutcomesTest.aMoveWhoseGuestEndsSaysSo` and `aMoveIsNotOverUntilItsGuestHasLanded`.
