# A restore with `cp -a` ran a guest on two hosts

**Found by** a model-run test of suspected faults. The schedulers' data and runtime folders were restored from a backup that was taken
in a move, the latter by copying over what was there. The source resumed its old copy while the destination ran on.

**Cause.** A mark told a copy of itself by its file's inode and birth time. `cp` writes into the file that exists, which keeps both, so
the old mark vouched for the old disk.

**Fix.** The mark's file is renamed at each write, and its name counts the writes. A backup then lands beside the mark, in a new file.
The highest count is read: either the true mark, which the old disk fails, or a copy, which proves nothing.

| also considered | why not |
| --- | --- |
| Compare the file's times of change and of modification | `cp` without `-p` leaves them equal. |
| Write the time into the mark, and compare it with the file's time of change | It needs a tolerance, and a stall or a `chown` would spoil a sound mark. |

**Tests.** In `MarkFileTest`, `aBackupThatIsWrittenOverTheFolderDoesNotLowerTheMark`, and `anEarlierReleasesMarkCountsBesideThoseOfOtherReplicas`
for the upgrade.

**Cost.** One rename for each flush of the log, on a folder that is never synced. It has not been timed.
