# A fault can cost a VM its window

**Open. Found by** `bench/rules` with faults, which left ten of 11,655 VMs ([windows](../windows.md)). That run was not
repeated.

**Why it stays.** A VM whose host, or the majority, is down throughout its window could move only outside it, which
another promise forbids. It is `blocked` with the remedy. One whose host is back in time begins again at once, and now
goes [before groups](shared-window-is-missed.md).

**Why no order helps.** A commit needs the source, a destination and a majority at one moment inside the window. A fault
can begin before the window opens and outlast it, and an earlier copy does not move that moment.

**What could be mended.** A fault brings a new plan, and those gave up windows that could be kept, which the night then
served last. [That is fixed](shared-window-is-missed.md), as is a [lost member](lost-member-leaves-group-split-past-window.md)
that waited behind later windows. How many VMs that saves under faults was not measured.

**Tests.** `PlanAndNightTest.aVmWhoseHostIsBackInTimeKeepsItsWindow`, and `soDoesOneWhoseHostIsDownThroughoutIt`,
expected to fail.
