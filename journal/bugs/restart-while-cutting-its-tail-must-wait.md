# A kill while cutting an uncommitted tail looked like a lost disk

**Found by** a model-run test of the log. The scheduler then waited for all the others, though it had lost nothing that
committed.

**Cause.** The mark still named the last entry that was cut.

**Fix.** The mark is lowered in Ratis's call before any cut, which covers the one before a snapshot's install.

**Test.** `FollowerIT.theMarkIsLoweredBeforeAnUncommittedTailIsCutOff`.

**Cost.** None.
