# A late member never followed a group that a drain and then the night had moved

**Found by** a model-run test of the ledger's fixes.

**How it showed.** A member was off while a drain took its mate into the hall that the night then emptied. It booted and stayed behind, status named no split, and the verdict was "Done".

**Cause.** A member followed only if its group's last crossing was a drain's, and the night's request did not reach its hall. By reading it was no regression, but a gap in [the fix for groups that moved twice](late-member-never-follows-a-group-that-moved-twice.md).

**Fix.** Each VM keeps the halls that drains took it from, and a mate in one of them follows it.

**Test.** `RankedRequestsTest.aLateMemberFollowsADrainAndThenANight`.

**Cost.** One field in format 5, `drained_out_of`.
