# A disabled host refused an administrator's forced move

**Found by** a model-run test of the fixes to the Nova driver, on a real cloud.

**How it showed.** A live migration that was forced onto a disabled spare host ended in `error`, though no drain existed. The guest was unharmed.

**Cause.** The driver refused every arrival under any reason but that of a drain under way. A first version of [the wider guard](host-is-empty-without-a-guard.md) brought it in, before that was committed.

**Fix.** A live migration or an evacuation is refused only by a host that `waves` has emptied.

**Test.** None. The case passed once on a real cloud after the fix.

**Cost.** A host that somebody else has disabled lets those two in, even once it is called empty.
