# A member that was off in a drain never followed its group

Found by a model-run test of the core. It booted in the old hall and stayed. With no `evacuate` in the site, status showed no
split.

**Cause.** A newcomer followed only mates that the evacuation had moved, and splits were seen only in its halls.

**Fix.** A group that turns up on both sides of a drain's move is logged as split, and the members behind are sent on. A cold move
off a drained host counts as the drain's.

**Test.** `MovesBackTest.aMemberThatADrainLeftBehindFollowsItsGroup`.
