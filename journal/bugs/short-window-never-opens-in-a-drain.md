# In a drain a short window never opened

Found by a model-run test of suspected faults. A guest with `not_after` 14 was blocked at once.

**Cause.** The window's length was measured from the evacuation, so it got the full margin of 15 s.

**Fix.** In a drain a window with no opening opens when the drain's clock starts.

**Test.** `MovesBackTest.itsWindowCountsFromTheDrainAndAShortOneOpens`.

**Cost.** Such a guest is not stopped in the drain's first 1.5 s.
