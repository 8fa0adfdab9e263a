# A second `move --to` drops a stopped member's request, and its group stays split for good

**Found by** a model-run test of b41f9d86 on real processes. Class names are those of that release.

**Fault.** `web` and `db` are one declared group, and `db` is off. `waves move web --to b-1` is accepted for both, and after 2 minutes `web` leaves alone.
The operator then runs `waves move web --to b-2`, within the new hall. When `db` starts again, it should follow its group. It stays in hall A, and status says that "nothing is joining" the group.
No node has failed, and no command named `db` or called its move off. It showed in 2 of 2 runs. Without the second move, `db` follows at once. The script takes 3 minutes.

**Promise.** `affinity`: no declared group stays split for longer than `max_split_s`. A member that was off for over 2 minutes "follows its group" when it runs again. `progress`: no request is dropped silently.

**Cause.** `TargetedMoves.move` names both requests `move-web`. `DrainCommands.isAtWork` counts only members that are present, so the first request passes for finished, and `DrainCommands.retire` ends `db`'s part in it.
Nothing else makes `db` follow. `MovesBack.landed` records no `Crossing` for a move to a target, and the second move has overwritten `web`'s `drained_from`, so `MovesBack.rejoin` finds no member that is ahead.

**Fix.** To take a name ends no request. The open one goes on as `NAME-ID`, and `DrainCommands.retire` is deleted.

**Tests.** `RequestOutcomesTest.aStoppedMemberFollowsItsGroupThoughALaterMoveHasTakenTheName`.
