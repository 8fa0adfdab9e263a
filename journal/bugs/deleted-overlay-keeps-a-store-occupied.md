# An overlay that a revert had deleted kept its store occupied

**Found by** `checks/halls --seed 901 --only 12`, with a read of `waves racks` after the evacuation.

**How it showed.** A guest had two external snapshots on a store that was being emptied, and was reverted to the first. All its files moved. `waves racks` still said that the store served its disks, so no rack was ever safe. The survey had said the same beforehand.

**Cause.** The revert deleted the second snapshot's overlay, but that snapshot's record went on naming it. A file that does not exist is not moved, so the record kept the old path. The agent listed every file that a record names.

**Fix.** The agent leaves out a snapshot's own overlay if the file is missing and no snapshot's definition rests on it. Any other missing file still counts, since its store may only be unmounted.

**Cost.** One look at each such overlay in a listing.

**Test.** `LibvirtImagesIT.anOverlayThatARevertHasDeletedIsNotInUse`.
