# A survey found a problem in a store whose disks move

Fixed. For a sound site whose store has a `moves_to`, `waves survey` exited with 1 and said that the store's rack would not be safe to power off.
The runbook says to repeat a survey until it is clean, and this one never could be. The first run of `checks/promises --scenario disks` stopped there.

The survey printed what the hall serves now. The leader now also says what it will serve once it is emptied, and the survey prints that.
A guest with several disk servers is still named, since one of them may not be its store's. `ServedDisksTest` has the case.
