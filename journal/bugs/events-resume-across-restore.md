# `events --after` goes on in another history after a restore

**Found by** a model-run test of backup and restore. A reader missed `RACK_UNSAFE`, and so held a rack safe while a guest
ran there (2 of 2).

**Cause,** as read from the code. `EventStreams.serve` refuses only an index past the last, and a restored cluster uses
indexes again.

**Fix.** A new [era](../eras.md) skips the indexes that may have been lost, and those get 410. A line's `cursor` also names its cluster.

**Tests.** `EventsIT.aRestoredClusterRefusesOnlyTheIndexesThatItHasLost` and `aNewClusterRefusesTheCursorOfItsPredecessor`.

**Cost.** Indexes have a gap after most schedulers reboot. A reader that passes a bare index is not protected against a new cluster.
