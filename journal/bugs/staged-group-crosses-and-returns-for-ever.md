# A staged group crosses and returns again and again

**Fixed. Found by** `bench/faults`: seed 31934 of de6bdf6, whose night never ended. That seed now draws another run, which
passed before the fix, so the evidence is the scripted test.

**How it showed.** One member's pause limit is too short for the round trip between the halls. Its mates cross, the group turns back, and
all are blocked. About 400 s later it begins again. Each guest moved about 100 times in 20,000 s.

**Cause.** `RoundTrip` lets its figure lapse, since only streams can measure it again. A small member then switched over before the new
figure had settled. And the rest after a turn stopped growing at five minutes, so any lasting cause could repeat for ever.

**Fix.** While the last figure is too long for a member, a whole staged group is copied but not stopped, until 10 s of streams have
measured the path again. Parking it would have left nothing to measure with. A group that has turned back five times, for any cause, is
`blocked` with that reason, and its rest doubles from 30 minutes without end. A change of its limits or of a budget gives it another try.

**Tests.** `HeldMovesTest.aGroupWithAMemberThatIsTooFarToMoveIsNotStagedAgainAndAgain` and
`StagedGroupsTest.oneThatKeepsMovingBackIsBlockedUntilItsLimitsChange`.

**Cost.** A group waits up to 10 s once the path has become shorter. Neither the figure nor the count is logged, so under each new leader
such a group can cross and return once more.
