# A move to a VM's own rack shuns its host after the drain has ended

**Open. Found by** a model-run test of the fixes to requests, on real processes. It showed in 2 of 2 runs of 1b6828a9.

**Fault.** `pause`; `drain --host a-1`; `move web --to ra1`; `drain --end`; `cordon a-2`; `resume`. web is in ra1, on a host in service, yet is BLOCKED: "rack ra1 takes no VMs now". Once the cordon is lifted, it migrates to a-2 for nothing.

**Promise.** commands.md: "A VM that is in its target already does not move, unless a drain has its host out."

**Cause.** `Target.butHost` is stored with the move, and nothing clears it when the host is given back.

No fix has been tried.

**Test.** `RequestOutcomesTest.aMoveToItsOwnRackEndsWithTheDrainThatCalledForIt`, which is expected to fail.
