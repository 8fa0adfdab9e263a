# A group that is found split stays so if the member that must follow cannot move

**Open. Found by** `bench/faults` at de4e641b: night 5008581, cloud 5000279 and cached 5001691. A boot or new files had split each group.
The members that were to follow had a pause limit that they could not keep, or disks on a store with no `moves_to`. Status called them blocked, with the remedy.

**Cause.** `SplitWays` takes back only members that a move took across. To fetch one that was found there would put a guest, unasked, into the hall that is being
emptied, and leave it there behind a mate that cannot leave. In the third trial the group had been on its way back, until the operator's `move` turned it round.

The audit does not count the time for which such a group is blocked. In the first two it counted the retries between the blocks.

**Test.** `FoundSplitTest.itTurnsBackIfTheRoundTripIsTooLongForOneMember` is expected to fail.
