# Half a turn back put a safe guest in the emptied hall

**Found by** a model-run test of the fixes to groups. One member of a group that was found split could not move live. Its two mates shared a spread group, and the hall had one host in use. One moved in, the other never could, and the group stayed split.

**Cause.** c3087c48 let such a group turn back while a member was blocked. Each member's way back was judged alone.

**Fix.** e374db34 undid that, so [the older bug](found-split-group-has-a-member-that-cannot-move.md) is open again. The find's script passes at d139423a.

**Test.** `FoundSplitTest.noSafeMemberIsTurnedIntoTheHallInVain`.

**Cost.** Such a group stays split while its member is blocked.
