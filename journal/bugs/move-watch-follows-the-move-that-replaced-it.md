# `move --to --watch` exits with 0 after another command has sent its VM elsewhere

**Open. Found by** a model-run test of b41f9d86 on real processes. Nothing has been built. Class names are those of that release.

**Fault.** `waves move web --to b-1 --watch` is copying. A second operator runs `waves move web --to a-3`, which calls the first move off.
The first command prints "ended; 1 moved, 0 left" and exits with 0, though `web` never ran on `b-1`. It showed in 2 of 2 runs. Left alone, the move reaches `b-1`.

**Promise.** Exit status 0 means that the command succeeded. A move that was called off should end as a cancelled one does, with "it did not move 1 VM" and 3.

**Cause.** `TargetedMoves.move` gives the second request the name `move-web` too, and `HostDrains.put` removes the first one's record in the same entry.
`DrainsCommand.sendAndFollow` checks `asked_epoch_ms` only once, and then follows `client.drain(name)`.

**Right.** Follow the request, and not its name, as `WhenEmpty.next` does. `drain --watch` and `rebalance --watch` also follow a name.

**Test.** `checks/known/run answers/move-watch-follows-the-move-that-replaced-it`, which is expected to fail.
