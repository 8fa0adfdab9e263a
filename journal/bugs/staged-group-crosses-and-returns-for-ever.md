# A staged group crosses and returns again and again

**Open.** Found by `bench/faults`: seed 31934 of de6bdf6, whose night never ended.

**How it shows.** One member's pause limit is too short for the round trip between the halls. Its mates cross, the group turns back, and
all are blocked. About 400 s later it begins again. Each guest moved about 100 times in 20,000 s.

**Cause,** by a reading of the code. `RoundTrip` lets its figure lapse, since only streams can measure it again. A small member then switches
over before the new figure has settled, and so before the group is blocked again.

**Why it is not fixed.** It was found too late to test a fix, and none was tried. One would split no group while a figure that blocked it is being measured again.

**Test.** `HeldMovesTest.aGroupWithAMemberThatIsTooFarToMoveIsNotStagedAgainAndAgain`, expected to fail.
