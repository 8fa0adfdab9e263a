# A budget stayed above a link's lowered capacity

Found by a model-run test of requests and later files. Migration sent 4.6 Gbps on a link that the files gave 2.

**Cause.** Only the `budget` command checked the bound.

**Fix.** The budget in force is the lesser of the one that was set and the link's capacity.

**Test.** `LaterFilesTest.aBudgetIsHeldToALoweredCapacity`.

**Cost.** None.
