# A side plan blocked a guest that another host could take

**Found by** a model-run test of forecasts, among 15,001 VMs. The 16 roomiest hosts were too slow for a busy guest.

**Cause.** A side plan knows only those, and hid its VMs from the main plan though it blocked them.

**Fix.** What a side plan blocks, at once or later, goes to the main plan. A side plan also knows the hall's fastest hosts, or it would throttle needlessly.

**Test.** `RegionNightsTest.aDrainFindsTheOneFastHostThoughManyHaveMoreRoom`.

**Cost.** One main plan for each such block.
