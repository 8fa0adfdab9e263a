# A VM that could be throttled took the only fast host

**Found by** a model-run test of the planner. Another, which forbids throttling, was blocked on the slow host.

**Cause.** Placement knew only the rate for converging unthrottled, so both wanted speed alike.

**Fix.** It also knows the rate that a VM needs under its deepest throttle. VMs with such a need choose first, and give
it up last.

**Test.** `HostChoiceTest.theOnlyFastHostGoesToTheVmThatMayNotBeThrottled`.

**Cost.** None.
