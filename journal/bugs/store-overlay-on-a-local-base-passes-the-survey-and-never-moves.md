# A store's overlay on a local base never moved, and the survey could be silent

**Fixed. Found by** `checks/halls`.

**How it showed.** If the store stayed, the survey found no problem, and every attempt failed. If the store was emptied and the guest had a snapshot, it was refused, though the manual says that it moves.

**Cause.** The survey took every disk in a store for one that is copied, with its whole chain. And a base went along only with an overlay in its own folder, or with a local one.

**Fix.** A local base goes to the store that its overlay goes to. The survey asks for the base at the destination, and the leader drops that need if the overlay is copied (`LocalBases`).

**Cost.** A need in `CpuAnswer` has a new field.

**Tests.** `LibvirtImagesIT.aLocalBaseGoesWithAnOverlayThatHasASnapshot`, and `FitCheckTest.aNeedOfABaseCountsOnlyIfItsOverlayStays`.
