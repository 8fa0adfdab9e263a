# A stale page went on calling a host empty

**Found by** a model-run test of the page.

**How it showed.** With no leader or token, a greyed row still read "done, empty: a-1".

**Cause.** Only the racks and charts were drawn again.

**Fix.** The headline, the drains and the chart of empty racks say nothing once the page is out of date.

**Test.** `PageIT.aRestingPointer…`.
