# Scheduling the way back turned a late night green

**Found by** a model-run test of the core. A night ended late, and `schedule --start +2h` was given for the return. The night then read "Done", and its record had a start two hours after its end.

**Cause.** An evacuation has one clock, and `schedule` sets the next one's times on it. Status and the record judged the finished moves by those.

**Fix.** The log keeps the finished evacuation's own times (`FinishedTimes`) until a VM is due for it again. Its record has those. Status goes on showing a deadline that had passed, unless the operator names another.
To leave the deadline itself unmoved was the other option, but that changes when the next `evacuate` restarts the windows, and does nothing for the record's start or for `--deadline`.

**Tests.** `NextEvacuationTest.theTimesThatAreSetForTheNext…`, `TrueStatusTest.andOneWhoseLateVmIsAskedBack…`.

**Cost.** One field in format 5.
