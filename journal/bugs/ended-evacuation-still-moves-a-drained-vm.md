# An ended evacuation still moved a VM that a drain had moved

**Found by** a model-run test of requests, on real processes.

**How it showed.** A rack's night was scheduled, and a drain moved one of its VMs to another rack. After `drain --end evacuation`, that VM crossed at the start all the same.

**Cause.** The night's VMs were found by their present host or their home, and the drain had changed both.

**Fix.** A request remembers that an `evacuate` made it, and the end reaches each VM that is assigned to one.

**Test.** `RankedRequestsTest.theEndOfTheEvacuationReachesAVmThatADrainTookOffItsHost`.

**Cost.** One field in format 5, `evacuates`.
