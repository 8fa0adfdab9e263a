# A plan gave a port to disks, and again to memory

**Found by** a model-run test of forecasts. 6 GiB of each through 1 Gbps were said to take 56 s, and need 103.

**Cause.** `SeedForecast` added the two only on the links.

**Fix.** It adds them on each port and uplink too, and names that one as the bound.

**Test.** `SeedsFollowThePlanTest.disksAndMemoryShareAPortInThePlan`: 207 s with a doubt of 11, for a night of 216.

**Cost.** None.
