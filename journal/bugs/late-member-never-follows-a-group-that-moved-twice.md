# A late member never followed a group that had moved twice

**Found by** a model-run test of requests, on real processes.

**How it showed.** A member was off while its mate moved twice. When it booted it stayed behind, or went with the night to a hall that its mate had left, and status showed no split.

**Cause.** The group's direction was read from each member's last move for a drain, which the next one overwrites.

**Fix.** Each VM keeps its last landing in another hall. If the group's latest was for a drain, and that member is still there, the rest follow it.

**Test.** `RankedRequestsTest.aLateMemberFollowsAGroupThatHasMovedTwice`.

**Cost.** Landings under earlier releases left no such record, so only their last move counts.

**Two more ways.** If a drain and then the night had moved the group, a member in the drain's hall stayed there. Each VM now also keeps the halls that drains took it from (`aLateMemberFollowsADrainAndThenANight`).
And the mates of a member that was moved cold followed it only if the drain was still open when it booted. Its claim is now noted when it stops (`aGroupFollowsAMemberThatIsMovedColdThoughItsDrainHasEnded`).
