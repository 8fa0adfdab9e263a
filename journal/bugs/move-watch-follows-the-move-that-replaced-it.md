# `move --to --watch` exits with 0 after another command has sent its VM elsewhere

**Found by** a model-run test of b41f9d86 on real processes. Class names are those of that release.

**Fault.** `waves move web --to b-1 --watch` is copying. A second operator runs `waves move web --to a-3`, which calls the first move off.
The first command prints "ended; 1 moved, 0 left" and exits with 0, though `web` never ran on `b-1`. It showed in 2 of 2 runs. Left alone, the move reaches `b-1`.

**Promise.** Exit status 0 means that the command succeeded. A move that was called off should end as a cancelled one does, with "it did not move 1 VM" and 3.

**Cause.** `TargetedMoves.move` gives the second request the name `move-web` too, and `HostDrains.put` removes the first one's record in the same entry.
`DrainsCommand.sendAndFollow` checks `asked_epoch_ms` only once, and then follows `client.drain(name)`.

**Fix.** The answer carries the request's id, and every `--watch` of a named request follows the id. A request that is open when another takes its name is renamed, so it keeps its own outcome. If the record has gone all the same, the command says that the outcome is not known, and exits with 1.

**Tests.** `RequestOutcomesTest.aMoveThatAnotherReplacesKeepsItsOwnOutcome`.
