# A paused evacuation moved a guest into its hall

**Found by** a model-run test of the fixes to groups. One member of a group that was found split could not move live. Its mate moved into the hall during `drain --pause evacuation`.

**Cause.** c3087c48 let such a group turn back while a member was blocked. Only the pause of all moves held the turn.

**Fix.** e374db34 undid that, so [the older bug](found-split-group-has-a-member-that-cannot-move.md) is open again. The find's script passes at d139423a.

**Test.** `FoundSplitTest.noSafeMemberIsTurnedIntoTheHallInVain`.

**Cost.** Such a group stays split while its member is blocked.
