# A group that is found split stays so if the member that must follow cannot move

**Open. Found by** `bench/faults` at de4e641b: night 5008581, cloud 5000279 and cached 5001691. A boot or new files had split each group.
The members that were to follow had a pause limit that they could not keep, or disks on a store with no `moves_to`. Status called them blocked, with the remedy.

**Cause.** `SplitWays` takes back only members that a move took across. To fetch one that was found there would put a guest, unasked, into the hall that is being
emptied, and leave it there behind a mate that cannot leave. In the third trial the group had been on its way back, until the operator's `move` turned it round.

The audit does not count the time for which such a group is blocked. In the first two it counted the retries between the blocks.

**A fix was tried, and undone.** It opened the way back while a member that must follow was blocked. The test below passed, and so did 350 trials of `bench/faults`.
A model-run test on real processes then showed three ways in which it put a safe guest into the hall that was to lose power, which is worse than the split:

| case | what happened |
| --- | --- |
| [Two spread mates](half-a-turn-back-puts-a-safe-guest-in-the-emptied-hall.md), and one host in use in that hall | Each was judged alone, so one moved in and the other never could. The group stayed split. |
| [A window that had yet to open](unopened-window-turns-a-group-into-the-emptied-hall.md) | It counted as a block. The group turned to and fro, and used its window up on the way in. |
| [`drain --pause evacuation`](paused-evacuation-moves-a-guest-into-its-hall.md) | It did not hold the turn. |

The same holds for a group that only a drain wants.

A sound fix must place the whole way back before it turns, and tell lasting blocks from passing ones.

**Test.** `FoundSplitTest.itTurnsBackIfTheRoundTripIsTooLongForOneMember` is expected to fail.
