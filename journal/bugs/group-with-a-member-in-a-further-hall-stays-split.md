# A group with a member in a further hall stays split, and is not named

**Open. Found by** `bench/faults --mixed`, once its operator could take a hall out of the targets. It showed in five of the first hundred or so trials.
A boot or new files put a member in a hall that the evacuation neither empties nor fills. Its mates moved without it, and `move` refused it.

**Cause.** `Splits.counts` reckons only with the evacuation's halls and a drain's two. A split's record has two halls, so it cannot hold such a group. No fix was tried.

For a while the mixed trial's operator gave the site's own targets back before the calm. That hid this bug, and was undone, so such trials fail.

**Test.** `FoundSplitTest.itIsNamedAsSplitThoughThatHallIsNoPartOfTheEvacuation` is expected to fail.
