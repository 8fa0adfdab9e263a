# A group that is found split stays so if the member that must follow cannot move

**Found by** `bench/faults` at de4e641b: night 5008581, cloud 5000279 and cached 5001691. A boot or new files had split each group.
The members that were to follow had a pause limit that they could not keep, or disks on a store with no `moves_to`. Status called them blocked, with the remedy.

**Cause.** `SplitWays` takes back only members that a move took across. To fetch one that was found there would put a guest, unasked, into the hall that is being
emptied, and leave it there behind a mate that cannot leave. In the third trial the group had been on its way back, until the operator's `move` turned it round.

The audit does not count the time for which such a group is blocked. In the first two it counted the retries between the blocks.

**Fix.** The promise on groups comes first. The way back is open to such a group while a member that must follow is blocked, and no pause or start holds it.
It turns at its last chance to be whole in time, as any split group does, so the operator has most of `max_split_s` to lift the block. The ledger already kept such a
move to hosts that were never called empty.

**Test.** `FoundSplitTest.itTurnsBackIfTheRoundTripIsTooLongForOneMember`.

**Cost.** More guests may then wait in the hall, behind the one that is blocked. If neither part can move, the group stays split, and status says why.
