# A window that had yet to open turned a group into the emptied hall

**Found by** a model-run test of the fixes to groups. A group that was found split turned to and fro while it waited for its `not_before`. It faced back as the window opened, so its safe member moved into the hall, and both stayed blocked there.

**Cause.** c3087c48 let such a group turn back while a member was blocked. A window that had yet to open counted as a block, though it passes by itself and holds the way back too.

**Fix.** e374db34 undid that, so [the older bug](found-split-group-has-a-member-that-cannot-move.md) is open again. The find's script passes at d139423a.

**Test.** `FoundSplitTest.noSafeMemberIsTurnedIntoTheHallInVain`.

**Cost.** Such a group stays split while its member is blocked.
