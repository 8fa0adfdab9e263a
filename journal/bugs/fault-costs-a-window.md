# A fault can cost a VM its window

**Open. Found by** `bench/rules` with faults, which left ten of 11,655 VMs ([windows](../windows.md)). That run was not
repeated.

**Why it stays.** A VM whose host, or the majority, is down throughout its window could move only outside it, which
another promise forbids. It is `blocked` with the remedy. One whose host is back in time begins again at once, and now
goes [before groups](shared-window-is-missed.md).

**Tests.** `PlanAndNightTest.aVmWhoseHostIsBackInTimeKeepsItsWindow`, and `soDoesOneWhoseHostIsDownThroughoutIt`,
expected to fail.
