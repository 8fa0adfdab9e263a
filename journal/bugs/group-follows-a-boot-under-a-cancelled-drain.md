# A group followed a booted member for a drain that had been cancelled

**Fixed. Found by** `bench/faults --mixed`, seed 93000383 of 6fdf9746.

**Cause.** A guest that stops on a drained host, and starts in the drain's target hall, counts as moved by that drain, so its group follows. That held for a drain
which was paused, or cancelled for the guest. A mate therefore began to move 0.15 s after `cancel --all` was acknowledged.

**Fix.** Only a drain that is moving the guest when its stop or its boot is seen counts. Otherwise the group is found split, and status says so.

**What is left.** The cluster cannot date a death on a silent host. If such a guest died before a running drain was asked for, its group still follows, and the audit calls that move unasked.

**Test.** `BootedMembersTest.aMemberThatStopsUnderACancelledDrainAndIsBootedInItsTargetLeadsNoMateThere`.
