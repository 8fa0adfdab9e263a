# After a restore, guests were sent to the host on which the program worked

Found by a model-run test of the operator's tools. The backup had a rolling drain's first host out, and the program had come to the second.

**Cause.** That run was only in the lost part of the log, and the drain went on at once.

**Fix.** A new era pauses each drain that has a program and hosts that wait. Other drains, and the night, still take such a host as their last resort.

**Test.** `RankedRequestsTest.aNewEraPausesADrainWhoseProgramMayHaveComeToALaterHost`.

**Cost.** A reboot of most schedulers cannot be told from a restore, so it needs a `drain --resume` too.
