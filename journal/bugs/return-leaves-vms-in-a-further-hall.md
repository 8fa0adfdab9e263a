# `return` left VMs in a third hall, or was refused

**Found by** a model-run test of requests, on real processes.

**How it showed.** A VM stayed if it was rebooting just then, or if a drain's move within that hall had been undone. With no VM left in the night's own hall, the command was refused.

**Cause.** It fetched only running VMs whose last move was a drain's, and counted none of them when it asked whether anything was to return.

**Fix.** It goes by the last landing in another hall, marks absent VMs too, and counts those that it fetches.

**Test.** `RankedRequestsTest.itFetchesAGuestThatWasRebooting`, and `aReturnFromAThirdHallIsPartOfItsEvacuation`.

**Cost.** Each VM keeps its last landing in another hall, in format 5. Landings under earlier releases left no such record.
