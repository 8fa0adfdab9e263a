# A first survey stalls a region's decision thread

**Open. Found by** `bench/ten-times --region`: the longest turn took 3.6 to 5.6 s at 1,000,000 VMs. Reads and commands wait for that long. No move is under way before a first survey.

**Cause.** Applying it declares every VM on that thread. Of 394 samples, 154 were in `HostRecords.takeIn` and 142 in `InventoryChange.declare`.

**Tried.** A first survey has no requests for a newcomer to inherit, so `takeIn` was skipped. For 1,200 VMs the thread then allocated 2.0 MB, not 4.9, where 12 VMs
take 0.1. The work still grows with the site, so a stall of seconds would stay, and the special case was dropped. A fix must build the fleet's tables
on another thread and swap them in.

**Test.** `IntakeTest.aFirstSurveyCostsTheDecidingThreadLittleMoreForALargerSite` is expected to fail.
