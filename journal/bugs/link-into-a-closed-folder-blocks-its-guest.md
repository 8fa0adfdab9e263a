# An image that was a link into a closed folder blocked its guest

**Found by** a model-run test of the fixes for guests.

**How it showed.** `survey` named no problem and the seed completed, but all three attempts failed.

**Cause.** `Shelf` failed if it could not set the link's target aside, and the agent could not write that folder. [Setting targets aside](image-of-a-shut-off-domain-is-set-aside.md) brought it in.

**Fix.** The target then stays. [Three more regressions](slow-system-disk-keeps-a-uefi-guest-from-moving.md) were mended with it.

**Test.** `ShelfTest.aLinkIsSetAsideThoughItsTargetCannotBe`.

**Cost.** Such a target keeps its space until somebody deletes it.
